"""Each defence switched off or done wrongly, for one game, with the attack that then gains."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import NamedTuple
from unittest.mock import patch

from msgspec.structs import replace

from hushgrid.consensus import seals
from hushgrid.consensus.seals import Seals
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.units import UNITS_PER_KW, Flags
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.auditor.auditor import AuditorMachine
from hushgrid.protocol.auditor.log import IntervalLog
from hushgrid.protocol.device import admission, device_pass
from hushgrid.protocol.messages import Announce
from hushgrid_testbed.attack.active import strategies
from hushgrid_testbed.attack.active.strategies import Strategy

DEFAULT_SHARE, HALF = 0.75, 0.5
"""Of `min_share`. An attack by name is played at half, where it has more room."""

_blur, _make_seals, _note_directory = rules.blur, Seals.__init__, AuditorMachine._note_directory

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
    with patch.object(rules, "check_on_the_grid"), patch.object(admission, "is_on_grid"):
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


def _of_no_announcement(made: Seals, seal_key: bytes, announcement_digest: bytes) -> None:
    _make_seals(made, seal_key, b"")


@contextmanager
def _of_no_cell() -> Iterator[None]:
    with patch.object(seals, "in_cell", _unchanged), patch.object(device_pass, "in_cell", _unchanged):
        yield


@contextmanager
def _newest_and_of_no_cell() -> Iterator[None]:
    """With several cells, either defence is enough."""
    with _of_no_cell(), patch.object(AuditorMachine, "_note_directory", _only_the_newest):
        yield


def _unchanged(seal_key: bytes, cell_version: int | None) -> bytes:
    return seal_key


def _half(fleet: Fleet, _share: float) -> int:
    return 0 if fleet.part else int(HALF * fleet.homes.sum())


WEAKENINGS = {
    "check_time": Weakening(strategies.second_half, "openings"),
    "check_token": Weakening(strategies.restored_backup, "read", _instead(rules, "check_token", _any_token)),
    "check_directory": Weakening(strategies.old_directory, "narrowed_by"),
    "check_outlook": Weakening(strategies.old_outlook, "read", min_share=0.9),
    "check_same_set_and_ladder": Weakening(strategies.raced_replicas, "read"),
    "check_enough_homes": Weakening(strategies.set_of_one, "read"),
    "check_shrinks": Weakening(strategies.unrecorded_blurred_absence, "unrecorded"),
    "check_on_the_grid": Weakening(strategies.between_the_prices, "openings", _any_price),
    "check_one_exact_pass": Weakening(strategies.second_exact_pass, "read"),
    "check_count": Weakening(strategies.every_column, "openings"),
    "open_generators": Weakening(
        strategies.generators_curves, "generator_prices", _instead(rules, "open_generators", lambda *_: [])
    ),
    "check_not_countersigned": Weakening(strategies.after_the_record, "openings"),
    "check_record": Weakening(strategies.unrecorded_absence, "unrecorded"),
    "no blur": Weakening(strategies.blurred_difference, "read", _instead(rules, "blur", lambda *_: 0)),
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
    "a seal keyed without the announcement": Weakening(
        strategies.canary_in_a_probes_place, "read", _instead(Seals, "__init__", _of_no_announcement)
    ),
    "seals under the newest directory": Weakening(
        strategies.new_directory,
        "read",
        _instead(AuditorMachine, "_note_directory", _only_the_newest),
        cells=range(1),
    ),
    "the same, and keyed without the cell's": Weakening(
        strategies.new_directory, "read", _newest_and_of_no_cell, cells=range(1, 4)
    ),
    "a seal keyed without the cell's directory": Weakening(
        strategies.cell_on_an_old_directory, "narrowed_by", _of_no_cell, cells=range(1, 4)
    ),
    "min_share of a half": Weakening(
        strategies.nothing_to_steer, "read", _instead(Fleet, "_homes_for", _half), DEFAULT_SHARE
    ),
}
RULES = tuple(name for name in WEAKENINGS if hasattr(rules, name))


def without(defence: str) -> AbstractContextManager[object]:
    return (WEAKENINGS[defence].patch or _instead(rules, defence, lambda *_: None))()
