"""No phase passes the main fuse, and the ledger still counts what the home draws."""

import io
import random
import tomllib
from unittest import mock

import pytest

from hushgrid.cli.join import _ask_fuse
from hushgrid.devices.adapters.port import PHASE_AMPS, PHASE_KW
from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.adapters.sunspec import SunSpecLink
from hushgrid.devices.phases import Fuse
from hushgrid.services.home.config import load_home
from hushgrid.services.home.first_file import first_file
from hushgrid.system.errors import BadInput
from hushgrid_testbed.sunspec import SimulatedHybrid
from hushgrid_testbed.wallbox import Wallbox
from tests.devices.phased_home import KW_PER_AMP, LateHome, PhasedHome, with_phases
from tests.devices.simulated_home import CHEAP, DEAR, battery, charger, heat_pump, inverter
from tests.devices.site import PASSWORD, TOPIC, Site, car, sunspec
from tests.support import eventually

FUSE = "main_fuse = { amps = 25, phases = 3 }"
MOST_AMPS = 25.01


def strong_charger(phases, **how):
    device = charger(phases=phases, **how)
    device.table["max_amps"] = 32
    return device


@pytest.mark.parametrize("readings", [(), PHASE_AMPS, PHASE_KW])
@pytest.mark.parametrize(("chargers", "cars"), [(1, 1), (3, 3), (3, 1), (3, 2)])
def test_a_car_gets_what_its_phase_has_left_on_however_many_phases(chargers, cars, readings):
    device = strong_charger(chargers, does=lambda told_kw: told_kw * cars / chargers)
    device.readings["needed_kwh"] *= cars != 2  # currents can't show the house beside two phases of three
    home = PhasedHome([5, 0, 0], {"car": range(cars)}, readings, car=device)
    device.readings["needed_kwh"] = 20
    home.ports["car"].report("needed_kwh", 20)
    *_, last = home.run(CHEAP, 18)
    assert max(home.seen) <= MOST_AMPS
    margin_amps = {(): 5 / 9, PHASE_AMPS: 0, PHASE_KW: 2.5}[readings]
    assert home.seen[-1] == pytest.approx(25 - margin_amps, abs=0.2) and last.error_kw < 0.1


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="currents can't tell its second phase from the house"
)
def test_a_car_that_is_on_two_phases_as_the_agent_starts_gets_what_its_phase_has_left():
    home = PhasedHome(
        [5, 0, 0], {"car": range(2)}, PHASE_AMPS, car=strong_charger(3, does=lambda kw: kw * 2 / 3)
    )
    home.run(CHEAP, 18)
    assert home.seen[-1] == pytest.approx(25, abs=0.2)


@pytest.mark.parametrize(("readings", "car_amps"), [((), 25 - 15 / 0.9), (PHASE_AMPS, 20)])
def test_a_meter_with_no_phases_is_taken_to_be_all_on_the_cars(readings, car_amps):
    home = PhasedHome([5, 5, 5], {"car": [0]}, readings, car=strong_charger(1))
    home.run(CHEAP, 2)
    assert home.devices["car"].power_kw == pytest.approx(car_amps * KW_PER_AMP, abs=0.03)


@pytest.mark.parametrize("readings", [(), PHASE_AMPS])
@pytest.mark.parametrize(("oven_amps", "car_amps"), [(13, 12), (21, 0)])
def test_an_oven_on_the_cars_phase_cuts_it_at_once_and_its_owner_is_told(readings, oven_amps, car_amps):
    home = PhasedHome([0, 0, 0], {"car": [0]}, readings, car=strong_charger(1, leaves_in_h=4))
    home.run(CHEAP)
    home.run(CHEAP, at={20: lambda: home.house_amps.__setitem__(0, oven_amps)})
    assert home.run(CHEAP, 2)[-1].error_kw < 0.1
    assert sum(amps > MOST_AMPS for amps in home.seen) == 1
    margin_amps = oven_amps / 9 * (car_amps and not readings)
    assert home.seen[-1] == pytest.approx(oven_amps + car_amps - margin_amps, abs=0.2)
    assert "fullest phase leaves" in home.shown("car")


def test_a_car_on_one_phase_of_three_is_soon_counted_where_that_phase_is_busy():
    device = strong_charger(3, does=lambda told_kw: told_kw / 3)
    home = PhasedHome([12, 0, 0], {"car": [0]}, PHASE_AMPS, car=device)
    *_, fourth = home.run(CHEAP, 4)
    assert fourth.error_kw < 0.1 and 24 < min(home.seen[4:]) <= max(home.seen) <= MOST_AMPS


def test_a_car_that_could_wait_is_not_bid_where_its_least_current_does_not_fit():
    home = PhasedHome([21, 0, 0], {"car": [0]}, PHASE_AMPS, car=strong_charger(1, needed_kwh=2))
    assert home.run(CHEAP)[0].error_kw < 0.01 and max(home.seen) == 21


def test_a_car_that_runs_on_its_own_keeps_its_phase():
    home = PhasedHome([5, 0, 0], {"car": [0]}, PHASE_AMPS, car=strong_charger(1))
    home.ports["car"].paused = True
    home.run(CHEAP, 2)
    assert 24 < max(home.seen) <= MOST_AMPS


@pytest.mark.parametrize("wrong", [0.0, float("nan"), 9000.0])
def test_currents_that_cannot_be_right_give_way_to_the_safe_rule(wrong):
    home = PhasedHome([10, 0, 0], {"car": [0]}, car=strong_charger(1))
    for name in PHASE_AMPS:
        home.ports["base"].report(name, wrong)
    home.run(CHEAP)
    assert 23.5 < max(home.seen) <= MOST_AMPS


LATE_S = [(0, 1, 1, 1), (1, 0, 0, 0), (0, 0, 1, 2), (1, 2, 0, 1), (0, 3, 3, 3)]


@pytest.mark.parametrize("late_s", LATE_S, ids=str)
def test_currents_that_come_before_or_after_the_power_hold_back_neither_the_car_nor_the_sun(late_s):
    devices = {"solar": with_phases(inverter(5), 3), "car": charger(60, 20)}
    home = LateHome(late_s, [7, 4, 4], {"solar": range(3), "car": range(3)}, **devices)
    home.run(DEAR)
    for price, car_kw in [(CHEAP, 11.04), (DEAR, 0.0)] * 2:
        assert home.run(price)[0].devices_kw == pytest.approx([car_kw - 5] * 60, abs=0.01)


@pytest.mark.parametrize("late_s", LATE_S, ids=str)
def test_an_oven_still_cuts_the_car_within_a_reading_or_two(late_s):
    home = LateHome(late_s, [1, 0, 0], {"car": range(3)}, car=charger(60, 20))
    home.run(CHEAP, 2)
    home.run(CHEAP, at={20: lambda: home.house_amps.__setitem__(0, 15)})
    assert 0 < sum(amps > MOST_AMPS for amps in home.seen) <= 8 and home.seen[-1] > 24


def test_currents_with_no_sign_hold_back_neither_the_sun_nor_the_car():
    devices = {"solar": with_phases(inverter(6), 3), "car": strong_charger(3, needed_kwh=60, leaves_in_h=2)}
    home = PhasedHome([2, 0, 0], {"solar": range(3), "car": range(3)}, PHASE_AMPS, **devices)
    home.run(CHEAP, 4)
    assert max(home.seen) <= MOST_AMPS and home.seen[-1] > 24
    assert devices["solar"].power_kw == pytest.approx(-6)


def test_what_devices_give_keeps_their_phase_too():
    home = PhasedHome([0, 0, 0], {"solar": [0], "battery": [0]}, solar=inverter(4), battery=battery())
    *_, last = home.run(DEAR, 3)
    assert 24 < max(home.seen[4:]) <= MOST_AMPS and last.error_kw < 0.1


@pytest.mark.parametrize("seed", range(6))
def test_any_wiring_keeps_every_phase_at_any_price(seed):
    draw = random.Random(seed)
    counts = {name: draw.choice([1, 3]) for name in ("car", "battery", "pump")}
    devices = {
        "car": strong_charger(counts["car"], leaves_in_h=draw.choice([1, 10])),
        "battery": with_phases(battery(), counts["battery"]),
        "pump": with_phases(heat_pump(indoor_c=draw.choice([17, 20.5])), counts["pump"]),
    }
    wired = {name: draw.sample(range(3), count) for name, count in counts.items()}
    home = PhasedHome([draw.uniform(0, 6) for _ in range(3)], wired, [(), PHASE_AMPS][seed % 2], **devices)
    for price in CHEAP, DEAR, None, CHEAP, 60, CHEAP:
        home.run(price)
    assert max(home.seen) <= MOST_AMPS


@pytest.mark.parametrize(
    ("text", "said"),
    [
        ("main_fuse = { amps = 25 }\n[devices.base]", "phases"),
        ("main_fuse = { amps = 63, phases = 1 }\n[devices.car]\nphases = 3", "main_fuse has only 1"),
        (f'{FUSE}\n[devices.base]\ntopics.l1_amps = "l1"', "lacks l2_amps"),
        ('[devices.base]\ntopics.l1_amps = "l1"', "need a fuse"),
    ],
)
def test_a_file_whose_phases_do_not_agree_is_refused(tmp_path, text, said):
    (file := tmp_path / "home.toml").write_text(f'host = "node.toml"\nmqtt = {{}}\n{text}\n')
    with pytest.raises(BadInput, match=said):
        load_home(file)


def test_join_asks_for_the_fuse_until_it_is_one(monkeypatch, capsys):
    monkeypatch.setattr("sys.stdin", io.StringIO("25\n4x25\n3 X 35 A\n\n"))
    monkeypatch.setattr("sys.stdin.isatty", lambda: True)
    text = first_file([], None, lambda *_: None, _ask_fuse(None))
    assert tomllib.loads(text)["main_fuse"] == {"amps": 35, "phases": 3}
    assert capsys.readouterr().out.count("as in 3x25") == 2
    assert _ask_fuse(None) is None and _ask_fuse("1x63") == Fuse(63, 1)


def test_a_step_between_a_sunspec_meters_two_requests_gives_no_mixed_reading():
    device = parse_device("base", {"max_kw": 40, "sunspec": {"host": "127.0.0.1", "sign": 1}}, "test")
    link, registers = SunSpecLink(device.wiring.sunspec, device, mock.Mock()), mock.Mock()
    registers.metered_kw.side_effect, registers.metered_amps.side_effect = (
        [1, 1, 12],
        [[4, 0, 0], [20, 16, 16]],
    )
    for _ in range(2):
        link._read(mock.Mock(registers=registers))
    assert device.port.latest("power_kw") == 12


class PhasedMeter(SimulatedHybrid):
    """Only its meter is read. It measures what `amps` returns."""

    def __init__(self, amps):
        self._amps = amps
        super().__init__()

    def _put_output(self, output_kw):
        amps = self._amps()
        self._put(203, 18, "h", round(230 * sum(amps)))  # W
        self._put(203, 6, "h", -2)  # A_SF
        for phase, each in enumerate(amps):
            self._put(203, 3 + phase, "h", round(100 * each))  # AphA to AphC


@pytest.mark.processes
@pytest.mark.parametrize("meter", ["mqtt", "sunspec"])
def test_a_real_home_keeps_the_phase_of_a_32_amp_charger(tmp_path, meter):
    """traktore-org/sem-community#843. The house's 5 A on each of the other phases cost the car nothing."""
    with Site(tmp_path) as site:
        box, oven_amps = site.enter_context(Wallbox(site.ocpp_port, "garage", PASSWORD)), 0

        def amps():
            return [5 + oven_amps + box.amps(), 5, 5]

        if meter == "sunspec":
            base = sunspec("base", "", site.enter_context(PhasedMeter(amps))).partition("\n")[2]
        else:
            base = "".join(f'topics.{name} = "meter/{name}"\n' for name in PHASE_AMPS)
            site.readings |= {f"meter/{name}": lambda k=k: amps()[k] for k, name in enumerate(PHASE_AMPS)}
            site.readings[f"{TOPIC}/base/power_kw"] = lambda: KW_PER_AMP * sum(amps())
        site.start(CHEAP, car().replace("max_amps = 16", "max_amps = 32"), base + 'includes = ["car"]', FUSE)
        for oven_amps in 0, 10:  # noqa: B007
            eventually(lambda: amps()[0] == pytest.approx(25, abs=0.11) and box.profile)
            site.expect(lambda: KW_PER_AMP * sum(amps()))
            assert amps()[0] == pytest.approx(25, abs=0.11)
