"""Each defence switched off or done wrongly, for one game, with the attack that then gains."""

import dataclasses
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from typing import NamedTuple
from unittest.mock import patch

from msgspec.structs import replace

from hushgrid.consensus import masks, members
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.units import Flags
from hushgrid.proof import UNITS_PER_KW, Context, Member, Row, edge_key, prover, seal
from hushgrid.proof.curve import SCALAR_BYTES
from hushgrid.protocol.auditor import proofs, rules
from hushgrid.protocol.auditor.auditor import AuditorMachine
from hushgrid.protocol.auditor.log import IntervalLog
from hushgrid.protocol.device import admission, device_pass, seeds
from hushgrid.protocol.device.masking import Masking
from hushgrid.protocol.messages import Announce
from hushgrid_testbed.attack.active import strategies
from hushgrid_testbed.attack.active.strategies import Strategy

DEFAULT_SHARE, HALF = 0.75, 0.5
"""Of `min_share`. An attack by name is played at half, where it has more room."""

_blur, _note_directory = rules.blur, AuditorMachine._note_directory

Patch = Callable[[], AbstractContextManager[object]]


class Weakening(NamedTuple):
    strategy: Strategy
    gain: str
    """The field of a `Score` that shows it."""
    patch: Patch | None = None
    """By default, the rule of the same name refuses nothing."""
    min_share: float = HALF
    cells: range = range(4)
    """The numbers of cells beside cell 0 with which it gains."""
    hosts: int | None = None
    """By default each agent has its own."""
    unsalted: bool = False
    """Salts would stop its attack too, so hosts go without them."""


def _instead(owner: object, name: str, other: object) -> Patch:
    return lambda: patch.object(owner, name, other)


def _any_token(log: IntervalLog | None, announce: object) -> IntervalLog:
    if log is None:
        raise rules.Refused("log_lost")
    return log


def _only_the_newest(auditor: AuditorMachine) -> None:
    _note_directory(auditor)
    auditor._directories = dict.fromkeys(
        auditor._directories, auditor._directories[max(auditor._directories)]
    )


@contextmanager
def _any_price() -> Iterator[None]:
    """Hosts check it too."""
    with (
        patch.object(rules, "check_on_the_grid"),
        patch.object(admission, "is_a_ladder"),
        patch.object(proofs, "is_a_ladder"),
    ):
        yield


def _in_whole_kw(secret: bytes, fleet: Fleet, announce: Announce, participants: Flags, column: int) -> int:
    return int(_blur(secret, fleet, announce, participants, column) / UNITS_PER_KW) * UNITS_PER_KW


def _of_no_pass(secret: bytes, fleet: Fleet, announce: Announce, participants: Flags, column: int) -> int:
    unnamed = replace(announce, number=1, pass_id=0, probes=[0.0])
    return _blur(secret, fleet, unnamed, participants, column)


def _of_no_set(secret: bytes, fleet: Fleet, announce: Announce, participants: Flags, column: int) -> int:
    return _blur(secret, fleet, announce, fleet.active, column)


def _of_no_column(secret: bytes, fleet: Fleet, announce: Announce, participants: Flags, column: int) -> int:
    return _blur(secret, fleet, announce, participants, 0)


def _of_no_look(
    secret: bytes, fleet: Fleet, announce: Announce, participants: Flags, column: int, weight: int = 1
) -> int:
    return _blur(secret, fleet, announce, participants, column) if weight == 1 else 0


def _seal_of_no_pass(context: Context, member: Member, key: bytes) -> Row:
    return seal(Context(b"", tuple(range(context.probes)), b"", b""), member, key)


def _seal_of_any_agents(context: Context, member: Member, key: bytes) -> Row:
    return seal(context, Member(member.number if len(member.agents) == 1 else 0, member.key, 0.0, ()), key)


def _unblinded_seal(context: Context, member: Member, key: bytes) -> Row:
    return Row(seal(context, member, key).data[:-SCALAR_BYTES] + bytes(SCALAR_BYTES))


def _key_of_no_plan(context: Context, seed: bytes, edge: int) -> bytes:
    return edge_key(dataclasses.replace(context, preparation=b""), seed, edge)


_of_no_directory = _instead(members, "_name_of", lambda _: b"")


@contextmanager
def _under_the_newest_directory() -> Iterator[None]:
    """Either defence is enough."""
    with _of_no_directory(), patch.object(AuditorMachine, "_note_directory", _only_the_newest):
        yield


def _half(fleet: Fleet, share: float, yet_to_run: int = 0) -> int:
    return 0 if fleet.part else int(HALF * fleet.homes.sum())


WEAKENINGS = {
    "check_time": Weakening(strategies.after_the_deadline, "openings"),
    "check_token": Weakening(strategies.restored_backup, "read", _instead(rules, "check_token", _any_token)),
    "check_directory": Weakening(strategies.old_directory, "narrowed_by"),
    "check_outlook": Weakening(strategies.old_outlook, "read", min_share=0.9),
    "check_same_set_and_ladder": Weakening(strategies.raced_replicas, "read", unsalted=True),
    "check_enough_homes": Weakening(strategies.set_of_one, "read"),
    "check_shrinks": Weakening(strategies.unrecorded_blurred_absence, "unrecorded"),
    "check_on_the_grid": Weakening(strategies.between_the_prices, "openings", _any_price),
    "check_one_exact_pass": Weakening(strategies.second_exact_pass, "read"),
    "check_count": Weakening(strategies.every_column, "openings"),
    "check_closes_in": Weakening(strategies.away_from_the_price, "openings"),
    "open_generators": Weakening(
        strategies.generators_curves,
        "generator_prices",
        _instead(rules, "open_generators", lambda *_: []),
        unsalted=True,
    ),
    "check_not_countersigned": Weakening(strategies.after_the_record, "openings"),
    "check_record": Weakening(strategies.unrecorded_absence, "unrecorded"),
    "check_events": Weakening(strategies.event_of_its_own, "events"),
    "no blur": Weakening(strategies.blurred_difference, "read", _instead(rules, "blur", lambda *_: 0)),
    "a look with no blur": Weakening(
        strategies.missed_the_look, "read", _instead(rules, "blur", _of_no_look)
    ),
    "a blur in whole kW": Weakening(
        strategies.blurred_difference, "last_digits", _instead(rules, "blur", _in_whole_kw)
    ),
    "a blur keyed without the pass": Weakening(
        strategies.blurred_over_passes, "read", _instead(rules, "blur", _of_no_pass)
    ),
    "a blur keyed without the set": Weakening(
        strategies.blurred_over_sets, "read", _instead(rules, "blur", _of_no_set)
    ),
    "a blur keyed without the column": Weakening(
        strategies.blurred_difference, "read", _instead(rules, "blur", _of_no_column)
    ),
    "a seal keyed without the pass": Weakening(
        strategies.two_ladders, "read", _instead(members, "seal", _seal_of_no_pass), unsalted=True
    ),
    "a seal keyed without the agents": Weakening(
        strategies.two_plans, "read", _instead(members, "seal", _seal_of_any_agents), hosts=12, unsalted=True
    ),
    "no dither": Weakening(strategies.last_bits, "read", _instead(prover, "_dither", lambda *_: 0)),
    "a seal with no blinding": Weakening(
        strategies.examined, "read", _instead(members, "seal", _unblinded_seal)
    ),
    "seals under the newest directory": Weakening(
        strategies.new_directory, "read", _under_the_newest_directory, unsalted=True
    ),
    "a seal keyed without the cell's directory": Weakening(
        strategies.cell_on_an_old_directory, "narrowed_by", _of_no_directory, cells=range(1, 4)
    ),
    "an edge keyed without the plan": Weakening(
        strategies.plan_by_plan, "read_with_keys", _instead(masks, "edge_key", _key_of_no_plan)
    ),
    "seeds that last with no ratchet": Weakening(
        strategies.seeds_of_a_later_pass, "read_with_keys", _instead(seeds, "next_seed", lambda seed, _: seed)
    ),
    "a host that takes any role": Weakening(
        strategies.fleet_of_one, "read_with_keys", _instead(Masking, "covers", lambda *_: True)
    ),
    "min_share of a half": Weakening(
        strategies.nothing_to_steer, "read", _instead(Fleet, "_homes_for", _half), DEFAULT_SHARE
    ),
}
RULES = tuple(name for name in WEAKENINGS if hasattr(rules, name))


@contextmanager
def without(defence: str) -> Iterator[None]:
    weakening = WEAKENINGS[defence]
    with (
        (weakening.patch or _instead(rules, defence, lambda *_: None))(),
        patch.object(device_pass, "salt_of", return_value=b"") if weakening.unsalted else nullcontext(),
    ):
        yield
