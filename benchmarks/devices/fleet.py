"""How much of a peak event's cut is left if every battery has only modes.

    .venv/bin/pip install -e '.[simbench]'
    .venv/bin/python -m benchmarks.devices.fleet GRID SEED flat|hourly [FLEET...]

The district, its envelopes and the event are those of `closed_loop.event`, with six hours' notice. The cap
is 0, so each fleet cuts all that it can. Each battery is a stand-in for evcc,
which gets its modes from the product's own chooser.

With no discharge mode a battery supplies only its own house, so that fleet is also held against batteries
that take setpoints and may not export.
"""

import json
import sys
from dataclasses import replace

import msgspec
import numpy as np

from benchmarks.closed_loop.event import END, FIRST, START, Market
from benchmarks.closed_loop.week.district import District
from benchmarks.closed_loop.week.homes import Homes
from benchmarks.closed_loop.week.network import Network
from hushgrid.devices.models.modal_battery import ModalBattery
from hushgrid.devices.models.model import Segment
from hushgrid.devices.modes import ModeChooser, fitting
from hushgrid.devices.trace import Sample, Trace
from hushgrid.market.bids import Bids
from hushgrid.market.events import Call
from hushgrid.market.outlook import HOUR
from hushgrid.market.rewriting import ON_OR_OFF
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Floats, Index
from hushgrid_testbed.evcc import UPDATE_S, SimulatedEvcc

_PERIOD_S = 300
_SETTINGS = "capacity_kwh", "max_kw", "reserve_percent", "round_trip_percent"


class _Newest(Trace):
    """It keeps one sample, since the fleet is copied for each case."""

    last = None


class _Steered:
    """One battery. Its evcc's updates come `phase_s` after each gate, and every 30 s from then."""

    def __init__(self, model: ModalBattery, phase_s: float) -> None:
        self._model, self._phase_s, self._powers = model, phase_s, _Newest()
        self._evcc = SimulatedEvcc(
            lambda *_: None,
            model.capacity_kwh,
            model.max_kw,
            model.round_trip_percent,
            charge_kw=model.forced_kw,
            hold="hold",
        )
        self._chooser = ModeChooser(model.max_kw, self._powers, 0.0)
        self._now = 0.0

    def run(self, setpoint_kw: float, house_kw: float, soc_percent: float, *room_kw: float) -> list[float]:
        """Plays one interval, and returns the kWh that it drew between each update and the next."""
        evcc, drawn_kwh = self._evcc, []
        evcc.home_kw, evcc.soc_percent = house_kw, soc_percent
        spans_s = self._phase_s, *[UPDATE_S] * (_PERIOD_S // UPDATE_S - 1), UPDATE_S - self._phase_s
        for place, span_s in enumerate(spans_s):
            if place:
                self._powers.last = Sample(evcc.power_kw, self._now)
                evcc.update(self._now)
            allowed_kw = fitting(self._model.powers_kw(house_kw, evcc.soc_percent), *room_kw)
            evcc.hear(self._chooser.choose(allowed_kw, setpoint_kw, self._now), self._now)
            drawn_kwh.append(evcc.run_for(span_s))
            self._now += span_s
        return drawn_kwh


class _Metered(Homes):
    """Each battery's bid knows what the rest of its home draws, as in the product."""

    def bid(self, name: str) -> list[Segment]:
        if name != "battery":
            return super().bid(name)
        least_kw, likely_kw = {}, {}
        for other in self.plants.keys() - {name}:
            least_kw[other], most_kw = self.limits_kw(other)
            present_kw = -np.inf if other == "solar" else self.setpoints_kw.get(other, 0.0)
            likely_kw[other] = np.clip(present_kw, least_kw[other], most_kw)
        outlook = self.outlook()._replace(
            import_kw=self.terms.envelopes_of(self.batteries.agents)[0],
            surplus_kw=np.maximum(-self._beside_batteries(likely_kw), 0),
            own_use_kw=np.maximum(self._beside_batteries(least_kw), 0),
        )
        return self.batteries.model.bid(self.batteries.reading(self.next_interval), outlook)

    def _beside_batteries(self, powers_kw: dict[str, Floats]) -> Floats:
        by_home = (
            np.bincount(self.plants[name].agents, kw, self.day.homes) for name, kw in powers_kw.items()
        )
        return sum(by_home)[self.batteries.agents]


class NoExport(_Metered):
    def __init__(self, district: District, agents: Index) -> None:
        super().__init__(district, agents)
        self.batteries.model = msgspec.structs.replace(self.batteries.model, export=False)


class FourModes(_Metered):
    modes = "charge", "hold", "normal", "discharge"

    def __init__(self, district: District, agents: Index) -> None:
        super().__init__(district, agents)
        self._steered: list[_Steered] = []

    def _charge_kw(self) -> Floats:
        return self.batteries.model.max_kw

    def _install(self) -> None:
        """Call once the envelopes are known."""
        settings = [getattr(self.batteries.model, name) for name in _SETTINGS]
        charges_kw = self._charge_kw()
        self.batteries.model = ModalBattery(*settings, modes=self.modes, charge_kw=charges_kw)
        draw = np.random.default_rng([self.day.seed, 13])
        self._steered = [
            _Steered(ModalBattery(*own, modes=self.modes, charge_kw=charge_kw), draw.uniform(0, UPDATE_S))
            for *own, charge_kw in np.transpose([*settings, charges_kw]).tolist()
        ]

    def bids(self, interval: int, agents: Index) -> Bids:
        if not self._steered:
            self._install()
        bids = super().bids(interval, agents)
        return replace(bids, names=tuple(name + ON_OR_OFF * (name == "battery") for name in bids.names))

    def act(self, setpoints: Setpoints) -> None:
        """Each battery's setpoint is replaced by what its modes really give."""
        names, owners = tuple(name.removesuffix(ON_OR_OFF) for name in setpoints.names), self.batteries.agents
        is_battery, is_base = (setpoints.device == names.index(name) for name in ("battery", "base"))
        told_kw, base_kw, others_kw = (
            np.bincount(setpoints.agent, setpoints.setpoint_kw * rows, self.day.homes)[owners]
            for rows in (is_battery, is_base, ~is_battery & ~is_base)
        )
        import_kw, export_kw = self.terms.envelopes_of(owners)
        room_kw = np.minimum(-export_kw - others_kw, told_kw), np.maximum(import_kw - others_kw, told_kw)
        rows = np.transpose(
            [told_kw, base_kw + others_kw, self.batteries.reading(0)["soc_percent"], *room_kw]
        )
        kwh = np.array([each.run(*row) for each, row in zip(self._steered, rows.tolist(), strict=True)])
        did_kw = np.bincount(owners, kwh.sum(axis=1) * HOUR, self.day.homes)
        # The plant is given a mean power, which hides the losses of charging and discharging in turn.
        cycled_kwh = np.minimum(kwh.clip(min=0).sum(axis=1), -kwh.clip(max=0).sum(axis=1))
        one_way = np.sqrt(self.batteries.model.round_trip_percent / 100)
        self.batteries.stored_kwh -= cycled_kwh * (1 / one_way - one_way)
        real_kw = np.where(is_battery, did_kw[setpoints.agent], setpoints.setpoint_kw)
        super().act(replace(setpoints, names=names, setpoint_kw=real_kw))


class ThreeModes(FourModes):
    modes = "charge", "hold", "normal"


class SlowCharge(FourModes):
    """Each inverter is set to charge at no more than its home's envelope leaves beside a heat pump."""

    def _charge_kw(self) -> Floats:
        envelope_kw = self.terms.envelopes_of(self.batteries.agents)[0]
        pumps_kw = self._beside_batteries({"heat_pump": self.houses.model.max_kw})
        return np.minimum(super()._charge_kw(), np.maximum(envelope_kw - pumps_kw, envelope_kw / 2))


_FLEETS = {
    "four modes": FourModes,
    "four modes, with charge_kw": SlowCharge,
    "no discharge": ThreeModes,
    "setpoints, no export": NoExport,
}


def main(grid: str, seed: str, tariff: str, *fleets: str) -> None:
    network = Network(grid, int(seed))
    for batteries, homes in ("setpoints", Homes), *((name, _FLEETS[name]) for name in fleets or _FLEETS):
        morning = Market(network, tariff, homes).until(START - 6 * HOUR)
        usual = morning.until(END)
        usual_kw = usual.means_kw(START, END, HOUR)
        if homes is Homes:
            call = Call(START, END, 0.0, round(usual.means_kw(FIRST, END, HOUR // 4).max()))
        played = morning.until(END, call)
        event_kw = played.means_kw(START, END, HOUR)
        figures = {"grid": grid, "prices": tariff, "batteries": batteries}
        figures |= {"no event, kW": usual_kw.round().tolist(), "event, kW": event_kw.round().tolist()}
        figures |= {
            "mean cut, kW": round((usual_kw - event_kw).mean()),
            "limits broken": sorted(played.broken),
        }
        print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
