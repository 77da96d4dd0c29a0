"""When an engine starts and stops: a state machine that moves at each gate. No I/O.

    off ──> starting ──> loading ──> running ──> stopping ──> off
                            └───────────┴──> tripped ──────────^

- Its meter outranks its state. One that gives power is running, whoever started it.
- A least time counts from the gate at which the meter first showed it running, or at rest.
- It starts or stops by choice only while the market gives prices.
- An outage outranks its least time up. It makes no start that an outage would cut short.
- The state is kept among its port's notes, and so outlasts a restart. If it is lost, least times begin anew.
"""

import math
from typing import Literal, NamedTuple, get_args

from hushgrid.devices.adapters.port import Port
from hushgrid.devices.models.engine import Engine, intervals_in
from hushgrid.market.outlook import HOUR
from hushgrid.market.units import Floats

Phase = Literal["off", "starting", "loading", "running", "stopping", "tripped"]

_RETRIED_AFTER = 6
"""Intervals after a trip, at the soonest."""
_ROUNDING = 1e-6
"""A choice that is worth no more than this is a tie, and changes nothing."""
_KEYS: dict[str, Phase] = {f"{phase} since": phase for phase in get_args(Phase)}


class State(NamedTuple):
    phase: Phase
    since: int
    """An interval. So no clock that is set can shorten a least time."""

    @property
    def is_on(self) -> bool:
        """Returns whether it is bid to give power."""
        return self.phase in ("loading", "running")


class Gate(NamedTuple):
    """What is known as an interval begins."""

    interval: int
    period_s: float
    power_kw: float
    was_loaded: bool
    """It was told to give power in the last interval."""
    is_steered: bool
    prices: Floats | None
    """Those that it expects, if the last interval had one."""
    out_in: float = math.inf
    """The intervals until the operator takes it out."""


def at_a_gate(engine: Engine, state: State | None, gate: Gate) -> State:
    if state is None or state.since > gate.interval + HOUR:  # a new chain counts from zero
        state = State("off", gate.interval)
    state = _by_its_meter(engine, state, gate)
    return _taken_out(state, gate) if gate.out_in <= 0 else _by_choice(engine, state, gate)


def free_from(engine: Engine, state: State, period_s: float) -> int:
    """Returns the first interval in which it may leave that state by choice."""
    rest = intervals_in(engine.least_rest_min, period_s)
    waits = {
        "off": rest,
        "tripped": max(rest, _RETRIED_AFTER),
        "starting": intervals_in(engine.start_min, period_s),
        "running": intervals_in(engine.least_run_min, period_s),
    }
    return state.since + waits.get(state.phase, 0)


def _by_its_meter(engine: Engine, state: State, gate: Gate) -> State:
    if engine.is_giving(gate.power_kw):
        return state if state.phase in ("running", "stopping") else State("running", gate.interval)
    match state.phase:
        case "running" | "stopping" if not gate.was_loaded:
            return State("off", gate.interval)
        case "running":
            return State("tripped", gate.interval)
        case "loading" if not gate.is_steered:  # it has failed to start
            return State("tripped", gate.interval)
    return state


def _taken_out(state: State, gate: Gate) -> State:
    if state.phase == "running":
        return State("stopping", gate.interval)
    if state.phase in ("starting", "loading"):
        return State("off", gate.interval)
    return state._replace(phase="off") if state.phase == "tripped" else state


def _by_choice(engine: Engine, state: State, gate: Gate) -> State:
    if gate.interval < free_from(engine, state, gate.period_s):
        return state
    if state.phase == "starting":
        return State("loading", gate.interval)
    if gate.prices is None or not gate.is_steered or state.phase in ("loading", "stopping"):
        return state
    worth = engine.worth(gate.prices, gate.period_s, gate.out_in)
    if state.phase == "running":
        return State("stopping", gate.interval) if worth.of_stopping > _ROUNDING else state
    if worth.of_starting > _ROUNDING:
        return State("starting" if engine.start_min else "loading", gate.interval)
    return state._replace(phase="off")


def keep(port: Port, state: State) -> None:
    """It changes the notes in place, since other threads keep other keys."""
    port.kept[f"{state.phase} since"] = float(state.since)
    for key, phase in _KEYS.items():
        if phase != state.phase:
            port.kept.pop(key, None)


def recalled(port: Port) -> State | None:
    states = (State(phase, round(port.kept[key])) for key, phase in _KEYS.items() if key in port.kept)
    return max(states, key=lambda state: state.since, default=None)
