"""When an engine starts and stops: a state machine that its meter and the records move. No I/O.

    off ──> starting ──> loading ──> running ──> stopping ──> off
                            │          │ ^ needed <─┘          ^
                            └──────────┴──> tripped ───────────┘

- Its meter outranks its state. One that gives power is running, whoever started it.
- A start, a loading or a stop is only an *intent* while it is bid. That interval's record makes it the state.
- An engine that would stop offers to go on. If the market takes less than its least output, it is *needed*.
- A least time counts from the gate at which the meter first showed it running, or at rest.
- It starts or stops by choice only while the market gives prices.
- An outage outranks its least time up. It makes no start that an outage would cut short.
- The state is kept among its port's notes, and so outlasts a restart. If it is lost, or the engine went
  unseen for long enough to have started or rested, least times begin anew. So an old copy shortens none.
"""

import math
from typing import Literal, NamedTuple, get_args

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.limits import METER_NOISE_KW
from hushgrid.devices.models.engine import Engine, intervals_in
from hushgrid.market.outlook import HOUR
from hushgrid.market.units import Floats

Phase = Literal["off", "starting", "loading", "running", "needed", "stopping", "tripped"]

_RETRIED_AFTER = 6
"""Intervals after a trip, at the soonest."""
_NEEDED_FOR = 3 * HOUR
"""Each offer to go on that is taken sets a high price, so it is not made often."""
_ROUNDING = 1e-6
"""A choice that is worth no more than this is a tie, and changes nothing."""
_SINCE, _BID_IN, _SEEN_IN, _FIRM_KW = " since", " bid in", "seen in", "firm kw"


class State(NamedTuple):
    phase: Phase
    since: int
    """An interval. So no clock that is set can shorten a least time."""
    seen_in: int
    """The last interval in which its meter was read."""

    @property
    def is_on(self) -> bool:
        """Returns whether it is to give power."""
        return self.phase in ("loading", "running", "needed")

    @property
    def is_at_rest(self) -> bool:
        return self.phase in ("off", "tripped")

    @property
    def has_given(self) -> bool:
        """Returns whether its meter has shown power in this run."""
        return self.phase in ("running", "needed", "stopping")

    def then(self, phase: Phase, since: int) -> "State":
        return self._replace(phase=phase, since=since)


class Intent(NamedTuple):
    """A change that has been bid for an interval."""

    phase: Phase
    interval: int
    firm_kw: float = 0.0
    """The output that it bid at any price, which is negative."""


class Sight(NamedTuple):
    """What its meter shows, and what it was told."""

    interval: int
    counts_from: int
    """The interval whose gate this is, or else the next."""
    is_giving: bool
    was_loaded: bool
    """It was told to give power."""
    is_steered: bool


class Gate(NamedTuple):
    """What is known as an interval begins."""

    interval: int
    period_s: float
    prices: Floats | None
    """Those that it expects, if it may choose: it is steered, and the last interval had a price."""
    out_in: float = math.inf
    """The intervals until it must be down."""


def still_holds(engine: Engine, state: State, interval: int, period_s: float) -> bool:
    """Says whether it was seen too lately to have left that state and come back, and on this chain."""
    away_min = engine.start_min + engine.least_rest_min * state.has_given
    return interval - 1 - intervals_in(away_min, period_s) <= state.seen_in <= interval + HOUR


def by_its_meter(state: State | None, sight: Sight) -> State:
    now = sight.counts_from
    state = state or State("off", now, sight.interval)
    state = state._replace(seen_in=max(state.seen_in, sight.interval))
    if sight.is_giving:
        return state if state.has_given else state.then("running", now)
    if state.has_given:
        return state.then("tripped" if sight.was_loaded and state.is_on else "off", now)
    has_failed_to_start = state.phase == "loading" and not sight.is_steered
    return state.then("tripped", now) if has_failed_to_start else state


def taken_out(state: State, interval: int) -> State:
    """Ends any start. One that gives power is left to its schedule."""
    if state.phase in ("starting", "loading"):
        return state.then("off", interval)
    return state._replace(phase="off") if state.phase == "tripped" else state


def rested(engine: Engine, state: State, gate: Gate) -> State:
    """Ends the wait after a trip or after it was needed, if that is over."""
    if gate.prices is None or gate.interval < free_from(engine, state, gate.period_s):
        return state
    if state.phase == "tripped":
        return state._replace(phase="off")
    return state._replace(phase="running") if state.phase == "needed" else state


def intended(engine: Engine, state: State, gate: Gate) -> Phase | None:
    """Returns the phase that it bids for, if it bids for a change."""
    if state.phase == "stopping" or gate.out_in <= 0:
        return "stopping" if state.has_given else None
    if gate.interval < free_from(engine, state, gate.period_s):
        return None
    if state.phase == "starting":
        return "loading"
    if gate.prices is None or state.phase == "loading":
        return None
    worth = engine.worth(gate.prices, gate.period_s, gate.out_in)
    if state.has_given:
        return "stopping" if worth.of_stopping > _ROUNDING else None
    if worth.of_starting > _ROUNDING:
        return "starting" if engine.start_min else "loading"
    return None


def by_its_record(engine: Engine, state: State, intent: Intent, setpoint_kw: float, period_s: float) -> State:
    """Returns the state after a record that has taken the bid with that intent."""
    now = intent.interval
    if intent.phase != "stopping":
        is_scheduled = intent.phase == "starting" or setpoint_kw < 0
        has_moved_on = state.has_given or state.phase == intent.phase or state.since > now
        return state.then(intent.phase, now) if is_scheduled and not has_moved_on else state
    if not state.has_given:
        return state
    if setpoint_kw > intent.firm_kw - METER_NOISE_KW:
        return state if state.phase == "stopping" else state.then("stopping", now)
    if -setpoint_kw < engine.min_kw - METER_NOISE_KW:
        return state.then("needed", now)
    return state.then("running", min(state.since, now - intervals_in(engine.least_run_min, period_s)))


def free_from(engine: Engine, state: State, period_s: float) -> int:
    """Returns the first interval in which it may leave that state by choice."""
    rest, run = (intervals_in(minutes, period_s) for minutes in (engine.least_rest_min, engine.least_run_min))
    waits = {
        "off": rest,
        "tripped": max(rest, _RETRIED_AFTER),
        "starting": intervals_in(engine.start_min, period_s),
        "running": run,
        "needed": max(run, _NEEDED_FOR),
    }
    return state.since + waits.get(state.phase, 0)


def keep(port: Port, state: State, intent: Intent | None) -> None:
    """It changes the notes in place, since other threads keep other keys."""
    notes = {state.phase + _SINCE: state.since, _SEEN_IN: float(state.seen_in)}
    if intent:
        notes |= {intent.phase + _BID_IN: intent.interval, _FIRM_KW: intent.firm_kw}
    port.kept.update({key: float(value) for key, value in notes.items()})
    for key in {_FIRM_KW, *(phase + end for phase in get_args(Phase) for end in (_SINCE, _BID_IN))} - {
        *notes
    }:
        port.kept.pop(key, None)


def recalled(port: Port) -> tuple[State | None, Intent | None]:
    """Notes that don't say when the engine was last seen count only as far as the state's own beginning."""
    kept, state, intent = port.kept, None, None
    if found := _newest(kept, _SINCE):
        state = State(*found, round(kept.get(_SEEN_IN, found[1])))
    if found := _newest(kept, _BID_IN):
        intent = Intent(*found, kept.get(_FIRM_KW, 0.0))
    return state, intent


def _newest(kept: dict[str, float], end: str) -> tuple[Phase, int] | None:
    found = ((phase, round(kept[phase + end])) for phase in get_args(Phase) if phase + end in kept)
    return max(found, key=lambda each: each[1], default=None)
