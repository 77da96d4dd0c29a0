"""The limits of any record that the auditor signs.

A record can't be withdrawn. So the thief of a coordinator's key must not get one signed that a store, a host
or a later leader can't work with. No honest record is near these limits.
"""

import msgspec
import numpy as np

from hushgrid.fleet.directory import MAX_AGENTS
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.controls import MOST_CHANGES, Controls
from hushgrid.market.units import MAX_FLEET_KW
from hushgrid.protocol import timeouts
from hushgrid.protocol.auditor.rules import Refused
from hushgrid.protocol.merkle import MAX_LEAVES
from hushgrid.protocol.messages import HELLO_RECORDS_BYTES
from hushgrid.protocol.record import Record

_BYTES_A_GENERATOR = 3 * 14  # its line, its offer and its step
_LARGEST_FIGURE = 1e11
"""As a time, that is still a date with a year of four digits."""
_LARGEST_KW = 2 * MAX_FLEET_KW
"""A total has the whole fleet's bids, and the grid connection's."""
_LARGEST_COUNT = 2**31 - 1


def check_limits(record: Record, last: Record | None, fleet: Fleet, now: float) -> None:
    generators = np.count_nonzero(fleet.generator)
    named = list(record.generators) if record.status == "fresh" else []
    if record.lists is None or len(record.lists.division.starts) > MAX_LEAVES:
        raise Refused("malformed")
    if (
        max(record.lists.end - 1, *named, -1) >= fleet.agents
        or record.homes_enrolled > fleet.agents - generators
    ):
        raise Refused("other_directory")
    figures = {name: each for name, each in msgspec.structs.asdict(record).items() if isinstance(each, float)}
    counts = [record.passes, record.rounds, record.homes, record.homes_enrolled, *named]
    if not (
        len(record.body) <= HELLO_RECORDS_BYTES + fleet.agents + _BYTES_A_GENERATOR * generators
        and all(abs(each) <= _largest(name) for name, each in figures.items())
        and all(abs(each) <= _LARGEST_FIGURE for each in record.generators.values())
        and all(0 <= each <= _LARGEST_COUNT for each in counts)
        and (record.imbalance_kw is not None or not (record.offers or record.steps))
        and (record.imbalance_kw is None or record.status == "stale")
        and 0 <= (record.pass_id or 0) < 2**63
        and _can_be_changed_again(record.controls, last.controls if last else None, now)
    ):
        raise Refused("malformed")


def _largest(field: str) -> float:
    return _LARGEST_KW if field.endswith("_kw") else _LARGEST_FIGURE


def _can_be_changed_again(controls: Controls | None, last: Controls | None, now: float) -> bool:
    """The next change needs a higher number and a later time. So their limits move on with the last."""
    if controls is None or controls == last:
        return True
    if controls.supplier and not controls.supplier.is_bounded:
        return False
    highest = (last.number if last else 0) + MOST_CHANGES
    latest = max(now + timeouts.CHANGES_DATED_WITHIN_S, last.changes[-1].at + 1 if last else 0)
    named = *controls.generators_out, *(outage.agent for outage in controls.outages)
    are_agents = all(0 <= agent < MAX_AGENTS for agent in named)
    return are_agents and all(
        0 <= each.number <= highest and 0 <= each.at <= latest for each in controls.changes
    )
