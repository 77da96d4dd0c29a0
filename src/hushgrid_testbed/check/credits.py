"""Whether the ledger says truly who acted on each record, since members are paid by that.

A participant has *followed* a fresh record if its devices acted on their fresh setpoints, and it had not
opted out of its event. The next record's `not_acted` must list every participant that has not, and none
that has. Nor may a later record have a late receipt for one that has not.
"""

from collections.abc import Iterator
from contextlib import suppress
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from hushgrid.market.bids import Bids
from hushgrid.market.device_names import OPTED_OUT
from hushgrid.market.units import Flags, Ints
from hushgrid_testbed.check.calls import Calls
from hushgrid_testbed.check.devices import Blame, Conduct, Offers
from hushgrid_testbed.check.participation import Excuses
from hushgrid_testbed.check.records import Entry


class _Deeds(NamedTuple):
    """What is certain of one interval's participants, by agent. A lost row shows neither."""

    interval: int
    followed: Flags
    idle: Flags


class Credits:
    """Follows the records in order."""

    def __init__(self, excuses: Excuses, calls: Calls | None) -> None:
        self._excuses = excuses
        self._calls = calls
        self._unpaid: dict[str, Ints] = {}
        """By the hash of a record that lists events: the agents that did not follow it."""
        self._last: _Deeds | None = None

    def judge(self, entry: Entry, taking_part: Flags, blame: Blame) -> None:
        for record_hash, bounds in _late_receipts(entry):
            unpaid = self._unpaid.get(record_hash, np.empty(0, np.int64))
            if len(paid := unpaid[np.searchsorted(bounds, unpaid, "right") % 2 == 1]):
                blame.say(3, f"a late receipt credits agent {paid[0]}, which did not follow that record")
        last, self._last = self._last, None
        if last is None or last.interval != entry.interval - 1 or entry.not_acted is None:
            return
        listed = np.zeros_like(taking_part)
        listed[entry.not_acted] = True
        blame.agents(3, last.idle & ~listed, "not_acted lacks an agent that did not follow the record before")
        could_say_so = taking_part & ~self._excuses.may_hear_late(last.interval)
        blame.agents(
            3,
            last.followed & could_say_so & listed,
            "not_acted lists an agent that followed the record before",
        )

    def note(self, entry: Entry, taking_part: Flags, bids: Bids, offers: Offers, conduct: Conduct) -> None:
        """An agent that crashed may have acted, and said so, and then have lost the row that showed it.

        Only a witness of the calls can tell that it never did.
        """
        if entry.status != "fresh":
            return

        def having(devices: Flags) -> Flags:
            return np.bincount(offers.agent[devices & offers.made], minlength=len(taking_part)) > 0

        acted = conduct.fresh & ~np.isnan(conduct.acted_at)
        opted_out = np.zeros_like(taking_part)
        opted_out[bids.agent[np.array([name == OPTED_OUT for name in bids.names], np.bool_)[bids.device]]] = (
            True
        )
        if not _is_of_an_event(entry):  # only a generator's mark then counts, which says that it is failing
            opted_out &= np.isin(np.arange(len(opted_out)), [*entry.generators])
        up, _ = self._excuses.stayed_up_and_healthy(entry.interval)
        up &= self._excuses.stayed_up_and_healthy(entry.interval + 1)[0]
        up &= ~self._excuses.disk_lost(entry.interval)
        followed = taking_part & having(acted) & ~having(~acted) & ~opted_out
        held = having(conduct.has_row & ~conduct.fresh) | (having(offers.made) & ~having(acted))
        idle = taking_part & (opted_out | (up & held))
        if self._calls:
            idle |= taking_part & having(offers.made) & ~self._calls.told_of(entry.hash, len(idle))
        self._last = _Deeds(entry.interval, followed, idle)
        if entry.controls and entry.controls.events:
            self._unpaid[entry.hash] = np.flatnonzero(idle | ~taking_part)


def _is_of_an_event(entry: Entry) -> bool:
    events = entry.controls.events if entry.controls else ()
    return any(
        first <= entry.interval < (end if ended is None else ended) for first, end, *_, ended in events
    )


def _late_receipts(entry: Entry) -> Iterator[tuple[str, list[int]]]:
    """Yields each record's hash, with the bounds of its runs of agents, as docs/record-format.md has them."""
    for field in entry.later_fields:
        with suppress(msgspec.DecodeError):
            yield from msgspec.msgpack.decode(
                field, type=tuple[Literal["acted"], list[tuple[str, list[int]]]]
            )[1]
