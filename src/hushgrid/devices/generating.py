"""What moves a household's generators: their meters, the operator's orders and the records. No I/O.

A bid moves none. It only states an engine's intent, which that interval's record carries out or drops. Until
then the bid also covers the setpoint that the unit holds, so that no hold is cut to a choice.
"""

import math
from collections.abc import Container, Iterator, Mapping, Sequence

from hushgrid.devices import engine_states, following
from hushgrid.devices.appliance import Appliance
from hushgrid.devices.engine_states import Gate, Intent, Sight, State
from hushgrid.devices.models.engine import Engine
from hushgrid.devices.models.generator import Generator
from hushgrid.devices.models.model import Segment, limits_kw
from hushgrid.market.units import Floats, Limits

_SHARE_OF_THE_CAP = 0.1


class Generators:
    def __init__(self, devices: Sequence[Appliance], period_s: float, settle_s: float) -> None:
        self._units = [device for device in devices if device.is_a_generator]
        self._period_s, self._settle_s = period_s, settle_s
        self.out_from = math.inf
        """The interval from which they are to ramp down, by the operator's order."""
        self.are_out = False
        """The newest record lists them as out. They hold their output until a fresh one lacks them."""

    @property
    def are_failing(self) -> bool:
        """One can't be read or reached, or did not do as it was told."""
        return any(unit.is_failing or unit.has_tripped for unit in self._units)

    def watch(self, interval: int, is_a_gate: bool = False) -> bool:
        """Follows the orders and the meters. Returns whether an engine's phase has changed.

        Between gates only a run is followed, since an engine that is told to stop may still give power.
        """
        for unit in self._units:
            unit.is_ramping_out = interval >= self.out_from
            unit.is_out = self.are_out or unit.is_switched_off
            if unit.is_out and unit.response.strays:  # so the operator can have it tried again
                unit.response = following.tried_again(unit.response)
        has_changed = False
        for unit, engine in self._engines():
            before = state = unit.state
            known = (
                state
                if state and engine_states.still_holds(engine, state, interval, self._period_s)
                else None
            )
            if sight := self._sight(unit, engine, known, interval, is_a_gate):
                state = engine_states.by_its_meter(known, sight)
            if state and (unit.is_out or unit.is_ramping_out):
                state = engine_states.taken_out(state, interval + (not is_a_gate))
            if state and state != before:
                _move(unit, state, unit.intent)
                has_changed |= before is None or before.phase != state.phase
        return has_changed

    def intend(self, interval: int, prices: Floats | None) -> None:
        """Call at a gate, before the bid. `prices` are those expected, if the last interval had one."""
        for unit, engine in self._engines():
            if (state := unit.state) is None:
                continue
            is_free = not (unit.is_unsteered or unit.port.paused or unit.is_out)
            must_stop = unit.is_switched_off or unit.can_not_load
            gate = Gate(
                interval,
                self._period_s,
                prices if is_free else None,
                0 if must_stop else self.out_from - interval,
            )
            state = engine_states.rested(engine, state, gate)
            phase = engine_states.intended(engine, state, gate)
            _move(unit, state, Intent(phase, interval) if phase else None)

    def note_bids(self) -> None:
        """Call once the bid of a gate is made."""
        for unit, _ in self._engines():
            if unit.state and unit.intent and not unit.is_let_go:
                _move(unit, unit.state, unit.intent._replace(firm_kw=float(limits_kw(unit.own_bid)[1])))

    def commit(self, interval: int, given_kw: Mapping[str, float], is_fresh: bool, short_kw: float) -> None:
        """Carries out the intents that a record has taken. `given_kw` are its setpoints, by label.

        A record of a shortage takes a start, and one of a surplus takes a stop. An order takes any stop.
        """
        for unit, engine in self._engines():
            state, intent = unit.state, unit.intent
            if state and unit.is_switched_off and state.has_given and state.phase != "stopping":
                _move(unit, state.then("stopping", interval), None)
            elif state and intent and intent.interval == interval and not unit.is_out:
                setpoint_kw = given_kw.get(unit.label)
                if intent.phase == "stopping":
                    has_stepped = short_kw < 0 and (setpoint_kw or 0.0) >= intent.firm_kw
                    is_taken = setpoint_kw is not None and (is_fresh or has_stepped)
                else:
                    is_taken = not unit.is_let_go and (short_kw > 0 or (is_fresh and setpoint_kw is not None))
                if is_taken:
                    after = engine_states.by_its_record(
                        engine, state, intent, setpoint_kw or 0.0, self._period_s
                    )
                    _move(unit, after, None)
            if unit.state and unit.state.phase in ("off", "starting") and given_kw.get(unit.label, 0.0) < 0:
                unit.state = unit.intent = (
                    None  # its notes are older than this setpoint, so its meter decides
                )

    def without_load_kw(self, held: Container[Appliance], is_short: bool) -> dict[Appliance, float]:
        """Returns a zero for each engine that is to take no load, whatever it holds.

        One that starts for a shortage must be told so, although it may hold nothing by then.
        """
        phases = ((unit, unit.state) for unit, _ in self._engines() if unit.state and not unit.is_let_go)
        return {
            unit: 0.0
            for unit, state in phases
            if (state.phase == "starting" and is_short) or (state.is_at_rest and unit in held)
        }

    def _engines(self) -> Iterator[tuple[Appliance, Engine]]:
        return ((unit, model) for unit in self._units if isinstance(model := unit.port.model, Engine))

    def _sight(
        self, unit: Appliance, engine: Engine, state: State | None, interval: int, is_a_gate: bool
    ) -> Sight | None:
        """Returns None without a fresh reading."""
        if (power_kw := unit.port.latest("power_kw")) is None or unit.unreached(self._settle_s):
            return None
        is_giving = engine.is_giving(power_kw)
        if state and not is_a_gate:
            is_giving = not unit.port.has_stopped if state.has_given else is_giving and state.is_on
        is_steered = not (unit.is_unsteered or unit.port.paused)
        was_loaded = (unit.held_kw or 0.0) < 0 or not unit.bid  # which it lacks only after a restart
        return Sight(interval, interval + (not is_a_gate), is_giving, was_loaded, is_steered)


def _move(unit: Appliance, state: State, intent: Intent | None) -> None:
    unit.state, unit.intent = state, intent
    engine_states.keep(unit.port, state, intent)


def cover_for_its_hold(unit: Appliance, minutes: float, limits: Limits) -> Segment | None:
    """Returns the segment that takes a unit's bid as far as its held setpoint, if only a choice leaves that.

    Its price is beyond the market's limits, so no fresh record takes it. But an engine that stops by choice
    offers it, since the market may not balance without it. That is well above its cost, or a ramp limit or a
    schedule would keep it on too.
    """
    model, held_kw = unit.port.model, unit.held_kw
    if not isinstance(model, Generator) or held_kw is None or unit.is_unsteered:
        return None
    (floor, cap), power_kw = limits, unit.port.fixed_kw()
    least_kw, most_kw = map(float, limits_kw(unit.bid))
    is_leaving = unit.is_ramping_out or unit.is_out
    if held_kw < least_kw and not unit.is_on and not (unit.state and unit.state.is_at_rest):
        more_kw = max(held_kw, power_kw - float(model.ramp_kw_per_min) * minutes) - least_kw
        need_price = min(max(model.dearest_price, floor) + _SHARE_OF_THE_CAP * cap, cap)
        price = cap + 1 if is_leaving or unit.can_not_load else need_price
        return Segment(0.0, min(0.0, more_kw), price, price)
    if held_kw > most_kw and (is_leaving or isinstance(model, Engine)):
        was_started_by_hand = not held_kw and isinstance(model, Engine) and model.is_giving(power_kw)
        less_kw = min(held_kw, power_kw + float(model.down_kw_per_min) * minutes) - most_kw
        return None if was_started_by_hand else Segment(max(0.0, less_kw), 0.0, floor - 1, floor - 1)
    return None
