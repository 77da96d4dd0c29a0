"""What a host tells its devices: a state machine with one value, whose moves are pure functions.

                  a live source                          the equipment takes them
    start ──> Silent ───────────> Steady <───────────────────────────────────── Offering
                 │                  └──── a record, a hold, a jump of the clock ───^
                 └──────────────────────── the ledger's newest record ─────────────┘

A disk alone moves no device, since it may be an old copy. So a host that starts is `Silent` until a live
source shows that its devices can have had nothing newer than it knows of. There are four: its note from this
boot, the equipment's own word, the auditor's signed head, and a record that a leader says is the newest.

A clock that has jumped moves none either. Setpoints that are out of time are offered as stale, for good.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Literal, NamedTuple

import numpy as np

from hushgrid.market.dispatch import cut_to
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Index, among
from hushgrid.protocol.clocks import Deadline
from hushgrid.protocol.device.frozen import Frozen
from hushgrid.protocol.device.generator_lines import without_a_step
from hushgrid.protocol.device.jobs import ConfirmHead, FollowRecord, Hold
from hushgrid.protocol.device.judged import Judged, sitting_out
from hushgrid.protocol.device.memory import Memory, Rules, held_unread, with_hold, with_record, with_told
from hushgrid.protocol.record import Record
from hushgrid.protocol.step import Senses
from hushgrid.protocol.timeouts import CLOCK_SLACK_S

OVER = Deadline(-math.inf)

Progress = Literal["offered", "taken", "marked stale"]
"""Only once they are taken does the equipment have them as they are. A host that stops marks them stale."""


class Told(NamedTuple):
    """What the devices were last told, by a source other than the journal."""

    setpoints: Setpoints
    source: Literal["note", "equipment", "file"]
    """A gateway's file is on a disk, so it may be as old as the journal. The other two are live."""
    fresh_until: float = math.inf
    """On the monotonic clock. Only the note has it."""
    progress: Progress = "taken"


class Offer(NamedTuple):
    setpoints: Setpoints
    fresh_until: Deadline = OVER

    def is_fresh(self, senses: Senses) -> bool:
        return self.setpoints.has_fresh_rows and not self.fresh_until.has_passed(senses)


class Unsaved(NamedTuple):
    """A record whose setpoints are saved once the equipment has taken them, or newer ones have come."""

    judged: Judged
    setpoints: Setpoints
    agents: Index
    """Those that are up, and can act."""


@dataclass(frozen=True, eq=False)
class Silent:
    """The journal may be an old copy, so the devices are told nothing."""

    memory: Memory
    open_interval: int | None = None
    """One whose record the devices may have acted on, although no source says so.

    The journal may be a copy from between its passes and its record. The record then takes effect even if it
    comes too late, marked stale, since holding what came before it could be going back.
    """


@dataclass(frozen=True, eq=False)
class Offering:
    """The equipment has yet to take these setpoints, and is offered them until it does."""

    memory: Memory
    offer: Offer
    unsaved: Unsaved | None = None


@dataclass(frozen=True, eq=False)
class Steady:
    """The host knows what its devices have, and has nothing more to tell them."""

    memory: Memory
    offer: Offer | None = None
    """The newest that the equipment has taken, as far as the host knows."""


State = Silent | Offering | Steady


def newest_offer(state: State) -> Offer | None:
    return None if isinstance(state, Silent) else state.offer


# Starting.


def from_the_journal(memory: Memory, noted: int | None) -> Silent:
    """`noted` is the newest interval that has a note. Any later setpoints show what became of its record."""
    known_through = max((each.interval for each in (*memory.holds, memory.settled) if each), default=-1)
    return Silent(memory, noted if noted is not None and noted > known_through else None)


def start(
    journal: Silent, told: Told | None, generators: Index, timetable: Timetable, senses: Senses, rules: Rules
) -> State:
    """Returns the first state, from the journal and the other sources. `generators` are the host's."""
    memory = journal.memory
    setpoints = told.setpoints if told else None
    if told and told.source != "note":
        setpoints = _with_idle_generators_out(told.setpoints, generators)
        if memory.interval is None:
            setpoints = _on_this_chain(setpoints, timetable, senses.wall(), rules)
    if told is None or setpoints is None:
        return journal
    memory = with_told(memory, setpoints)
    if told.source == "file":
        return Silent(memory)
    if memory.settled is None or memory.settled.hash != setpoints.hash:
        return Steady(memory)
    offer = Offer(replace(setpoints, switched_off=memory.switched_off), _end_of(told, timetable, senses))
    # A host is taken off a fork by a stop, and the removal of its journal.
    has_the_record = memory.head is not None and memory.head.hash == setpoints.hash
    is_due = told.progress == "offered" or (told.progress == "marked stale" and has_the_record)
    return Offering(memory, offer) if is_due and offer.is_fresh(senses) else Steady(memory, offer)


def recall(state: State, copy: Setpoints) -> State:
    """The cell has returned the host's own copy of the setpoints of a record."""
    memory = with_told(state.memory, copy)
    return Silent(memory) if isinstance(state, Silent) else replace(state, memory=memory)


def confirm(state: State, job: ConfirmHead, senses: Senses) -> State:
    """The auditor has said which record is the newest. If the host knows of that one, it may speak."""
    memory = state.memory
    head, settled = memory.head, memory.settled
    has_its_setpoints = settled is not None and settled.hash is not None and settled.hash == job.hash
    has_the_record = job.hash == (head.hash if head else None)
    if not isinstance(state, Silent) or not (has_its_setpoints or has_the_record):
        return state
    if settled and has_its_setpoints and not memory.holds:
        offer = Offer(settled.select(among(settled.agent, job.agents)), job.fresh_until)
        if offer.is_fresh(senses):
            return Offering(memory, offer)
    return Steady(memory)


def _with_idle_generators_out(told: Setpoints, generators: Index) -> Setpoints:
    """Equipment may not say which generators are out. Only a record starts one that is not running."""
    idle = generators[~among(generators, told.agent[told.setpoint_kw != 0])]
    return replace(told, switched_off=tuple(idle.tolist()))


def _on_this_chain(told: Setpoints, timetable: Timetable, wall_s: float, rules: Rules) -> Setpoints | None:
    """Equipment outlives a chain. Before the next one's first gate, its setpoints age by the clock."""
    interval = timetable.interval_at(wall_s)
    if interval is None or timetable.period_s is None or (interval >= 0 and told.interval <= interval):
        return told
    if interval >= 0 or (told.acted_at > wall_s + CLOCK_SLACK_S).any():
        return None  # nothing shows how old they are
    age_s = np.nan_to_num(wall_s - told.acted_at).max(initial=0.0)
    age = min(int(age_s // timetable.period_s), rules.expire_after + 1)
    return replace(told, interval=interval - age, hash=None, stale_for=np.maximum(told.stale_for, 1))


def _end_of(told: Told, timetable: Timetable, senses: Senses) -> Deadline:
    """The wall clock counts as well as the note's, which stands still while the machine is suspended."""
    wall_offset_s = senses.wall() - senses.now()
    gate_at = timetable.gate_at(told.setpoints.interval)
    if gate_at is None:
        return Deadline(told.fresh_until, wall_offset_s) if told.source == "note" else OVER
    return Deadline(min(told.fresh_until, gate_at + timetable.fresh_for_s - wall_offset_s), wall_offset_s)


# Deciding.


def follow(
    state: State, job: FollowRecord, judged: Judged, read: Frozen | None, senses: Senses, rules: Rules
) -> tuple[State, Setpoints | None]:
    """Returns the next state, and the record's setpoints if no device is to be told them."""
    record, memory = judged.record, state.memory
    is_in_time = not job.fresh_until.has_passed(senses)
    if job.is_for_devices and memory.settled and memory.settled.interval > record.interval:
        as_if_now = replace(memory.settled, interval=record.interval, hash=None)  # that clock was ahead
        memory = replace(memory, settled=as_if_now)
    may_have_acted = isinstance(state, Silent) and record.interval == state.open_interval
    memory, setpoints = with_record(memory, judged, read, is_in_time or may_have_acted, rules)
    if job.is_for_devices or is_in_time:
        memory = replace(memory, holds=())  # any that are left were for intervals that have not come
    if setpoints is None or not job.is_for_devices:
        has_spoken = job.newest and isinstance(state, Silent)
        return (Steady(memory) if has_spoken else replace(state, memory=memory)), setpoints
    up = job.agents[~among(job.agents, job.down)]
    acting = setpoints.select(~among(setpoints.agent, job.down)) if len(job.down) else setpoints
    offer = Offer(_with_imbalance(acting, record, job.agents, rules), job.fresh_until)
    return Offering(memory, offer, Unsaved(judged, setpoints, up)), None


def _with_imbalance(setpoints: Setpoints, record: Record, agents: Index, rules: Rules) -> Setpoints:
    if not record.imbalance_kw or among(agents, record.left_out).all():
        return setpoints
    must_hold = without_a_step(record, rules.fleet.generator_numbers)
    return replace(setpoints, imbalance_kw=record.imbalance_kw, must_hold=tuple(must_hold.tolist()))


def interval_to_hold(state: State, overdue: int, senses: Senses) -> int | None:
    """Returns the interval in which the devices must hold, now that this one's record is overdue.

    A hold never goes back behind a record, which the devices may have had although the journal lacks it.
    """
    if isinstance(state, Silent):
        return None
    if state.offer and state.offer.setpoints.interval >= overdue and state.offer.is_fresh(senses):
        return None
    if (known := state.memory.interval) is None:
        return overdue if overdue >= 0 else None
    return max(overdue, known)


def hold(state: State, job: Hold, gates: Sequence[Frozen], now: Frozen, rules: Rules) -> Offering:
    """`now` is a read of the equipment for the interval that `interval_to_hold` gave, which `job` has."""
    has_just_started = job.started_in is not None and job.interval <= job.started_in
    memory, held = with_hold(state.memory, job.interval, job.agents, gates, now, has_just_started, rules)
    return Offering(memory, Offer(held))


def end_freshness(state: State) -> State:
    """The wall clock has jumped, so the machine may have been suspended for any length of time."""
    offer = newest_offer(state)
    if offer is None or not offer.setpoints.has_fresh_rows or offer.fresh_until == OVER:
        return state
    unsaved = state.unsaved if isinstance(state, Offering) else None
    return Offering(state.memory, offer._replace(fresh_until=OVER), unsaved)


def to_take_up(
    state: State, interval: int, agents: Index, gates: Sequence[Frozen], senses: Senses, rules: Rules
) -> Setpoints | None:
    """Returns the setpoints for equipment that forgets them when its host stops, and can't be read yet."""
    memory, offer = state.memory, newest_offer(state)
    known = memory.interval
    if isinstance(state, Silent) or known is None or known > interval:  # by a clock that is behind
        return None
    if offer and offer.setpoints.interval == interval and offer.is_fresh(senses):
        return offer.setpoints
    return held_unread(memory, interval, agents, gates, rules)


# Telling.


def as_of_now(
    memory: Memory, offer: Offer, newest_gate: Frozen | None, senses: Senses, rules: Rules
) -> Setpoints:
    """Returns an offer as the equipment must get it. What is held keeps to a later gate's limits too."""
    setpoints = offer.setpoints
    stale_for = setpoints.stale_for if offer.is_fresh(senses) else np.maximum(setpoints.stale_for, 1)
    setpoints = replace(setpoints, stale_for=stale_for, acted_at=np.full(len(stale_for), senses.wall()))
    if newest_gate and newest_gate.interval > setpoints.interval and stale_for.any():
        return cut_to(memory.limits_by(newest_gate, rules), setpoints, rules.fleet.limits)
    return setpoints


def taken(state: Offering, told: Setpoints, is_in_time: bool) -> tuple[Steady, Setpoints | None]:
    """The equipment has taken `told`. Returns the next state, and the setpoints of a record to save."""
    memory, unsaved = state.memory, state.unsaved
    if memory.head and told.hash == memory.head.hash:
        able = unsaved.judged.able_to_follow(unsaved.agents) if unsaved and is_in_time else told.agent[:0]
        opted_out = sitting_out(memory.head, unsaved.setpoints if unsaved else told)
        followed = np.concatenate([memory.followed, told.agent[told.stale_for == 0], able])
        memory = replace(memory, followed=np.setdiff1d(followed, opted_out))
    if unsaved is None:
        return Steady(memory, state.offer), None
    setpoints = unsaved.setpoints
    has_acted = among(setpoints.agent, told.agent) & (told.has_fresh_rows | (setpoints.stale_for > 0))
    acted_at = np.where(has_acted, told.acted_at.max(initial=0.0), setpoints.acted_at)
    return Steady(memory, state.offer), replace(setpoints, acted_at=acted_at)


def overtaken(state: State) -> tuple[State, Unsaved | None]:
    """A newer record or a hold has come. Returns the next state, and a record's setpoints to save untold."""
    if isinstance(state, Offering) and state.unsaved:
        return replace(state, unsaved=None), state.unsaved
    return state, None
