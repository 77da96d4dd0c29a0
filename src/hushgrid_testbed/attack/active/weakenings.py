"""Each defence switched off, for as long as one game lasts, with the attack that then gains."""

from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import replace
from random import Random
from typing import NamedTuple
from unittest.mock import patch

from hushgrid.consensus.seals import Seals
from hushgrid.fleet.fleet import Fleet
from hushgrid.market.units import Flags
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.auditor.log import IntervalLog
from hushgrid_testbed.attack.active import strategies
from hushgrid_testbed.attack.active.strategies import Strategy

_next_bench, _make_seals = rules.next_bench, Seals.__init__


class Weakening(NamedTuple):
    strategy: Strategy
    gain: str
    """The field of a `Score` that shows it."""
    instead: Callable[..., object] = lambda *_: None


def _any_token(log: IntervalLog | None, announce: object) -> IntervalLog:
    if log is None:
        raise rules.Refused("log_lost")
    return log


def _drawn_afresh(log: IntervalLog, fleet: Fleet, homes: Flags, draw: Random) -> bytes:
    return _next_bench(replace(log, entries=(log.begun,)), fleet, homes, draw)


def _of_no_announcement(seals: Seals, seal_key: bytes, announcement_digest: bytes) -> None:
    _make_seals(seals, seal_key, b"")


DIGEST = "the digest in the seal"
WEAKENINGS = {
    "check_time": Weakening(strategies.second_half, "openings"),
    "check_token": Weakening(strategies.restored_backup, "read", _any_token),
    "check_directory": Weakening(strategies.retired_meanwhile, "read"),
    "check_same_set_and_ladder": Weakening(strategies.raced_replicas, "read"),
    "check_enough_homes": Weakening(strategies.set_of_one, "read"),
    "check_count": Weakening(strategies.every_column, "openings"),
    "check_on_the_grid": Weakening(strategies.between_the_prices, "openings"),
    "check_newest_pass": Weakening(strategies.back_to_a_larger_set, "openings"),
    "check_shrinks": Weakening(strategies.early_passes, "read"),
    "next_bench": Weakening(strategies.redrawn_bench, "narrowed_by", _drawn_afresh),
    "check_not_countersigned": Weakening(strategies.after_the_record, "unrecorded"),
    "check_record": Weakening(strategies.unrecorded_absence, "unrecorded"),
    DIGEST: Weakening(strategies.canary_in_a_probes_place, "read", _of_no_announcement),
}


def without(defence: str) -> AbstractContextManager[object]:
    instead = WEAKENINGS[defence].instead
    if defence == DIGEST:
        return patch.object(Seals, "__init__", instead)
    return patch.object(rules, defence, instead)
