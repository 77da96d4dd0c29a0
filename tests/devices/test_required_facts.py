"""A file must give the fuse beside a car, and `includes` beside a meter. A box asks, and runs safely."""

import json
from unittest import mock

import pytest

from hushgrid.services.home.config import load_home
from hushgrid.services.home.status import describe
from hushgrid.services.host.reports import DESCRIPTOR_VARIABLE
from hushgrid.system.errors import BadInput
from tests.authority.enrolled import hushgrid
from tests.devices.homes import AGENT, BATTERY, FUSE, PLUGGED_IN, SOLAR, Agent, fresh
from tests.devices.simulated_home import CHEAP, DEAR, SimulatedHome, battery, charger
from tests.devices.whole_house import KW_PER_AMP

CAR, METER, SAID = "[devices.car]\n", "[devices.base]\n", "includes = []\n"
ROOF, HOUSE = (f'[devices.{name}]\nkind = "base"\n' for name in ("roof", "house"))
EVCC = 'preset = "evcc"\n'


def written(folder, text):
    (folder / "node.toml").write_text("number = 0\n")
    (folder / "home.toml").write_text(f'host = "node.toml"\nmqtt = {{}}\n{text}')
    return folder / "home.toml"


@pytest.mark.parametrize(
    ("text", "said"),
    [
        (CAR, "main_fuse = "),
        (f"main_fuse_kw = 17.25\n{METER}{SAID}{CAR}", "main_fuse = "),
        (METER + SOLAR + BATTERY, r'devices.base.*includes = \["solar", "battery"\]'),
        (METER + ROOF + SAID, r'devices.base.*includes = \["roof"\]'),
        (ROOF + SAID + HOUSE + BATTERY, "devices.house.*includes"),
        (METER + EVCC + SOLAR, "devices.base.*includes"),
        (METER + CAR, "main_fuse = .*devices.base.*includes"),
    ],
)
def test_a_file_that_lacks_one_is_refused_by_name_but_a_box_asks_later(tmp_path, text, said):
    with pytest.raises(BadInput, match=f"home.toml.*{said}") as refusal:
        load_home(written(tmp_path, text))
    asked = load_home(tmp_path / "home.toml", asks_later=True).file_problem
    assert "Until then" in asked and str(refusal.value).rpartition(". ")[2].rpartition(": ")[2] in asked


@pytest.mark.parametrize(
    "text",
    [
        METER,
        f"main_fuse_kw = 9\n{BATTERY}",
        f"{FUSE}\n{METER}{SAID}{CAR}{ROOF}",
        METER + EVCC + SOLAR + EVCC,
    ],
)
def test_nothing_is_asked_that_is_known_or_does_not_matter(tmp_path, text):
    assert load_home(written(tmp_path, text)).file_problem is None


def test_the_command_refuses_it_unless_a_box_has_started_it(tmp_path, monkeypatch):
    file, run = written(tmp_path, METER + CAR), mock.Mock()
    monkeypatch.setattr("hushgrid.cli.home.run_home", run)
    code, printed = hushgrid("home", file)
    assert code == 2 and "main_fuse" in printed and not run.called
    assert "is the agent running" in hushgrid("home", file, "--status")[1]
    monkeypatch.setenv(DESCRIPTOR_VARIABLE, "99")
    assert hushgrid("home", file)[0] == 0 and run.called


@pytest.mark.parametrize("top", ["", "main_fuse_kw = 9", "main_fuse_kw = 17.25"])
@pytest.mark.parametrize("phases", [1, 3])
@pytest.mark.parametrize("leaves_in_h", [8, 0.5])
def test_in_a_box_a_car_gets_just_its_least_current_until_the_fuse_is_given(
    tmp_path, top, phases, leaves_in_h
):
    agent = Agent(tmp_path, f"{METER}{SAID}{CAR}phases = {phases}\n", top=top)
    agent.report("base", power_kw=3)
    agent.report("car", **PLUGGED_IN | {"leaves_in_h": leaves_in_h})
    for charge_now in "off", "on":
        agent.home._choices.choose({"car/charge_now": charge_now})
        bids = agent.home.bids(0, AGENT)
        assert not len(bids.unsound_agents())
        assert bids.p_max_kw.sum() == pytest.approx(3 + 6 * phases * KW_PER_AMP)
    assert "PROBLEM: the file home.toml needs more. A car needs your main fuse" in describe(
        agent.home._status
    )


def test_and_the_heating_has_the_whole_sum(tmp_path):
    agent = Agent(tmp_path, f"{METER}{SAID}[devices.heat_pump]\nmax_kw = 3\n{CAR}", top="main_fuse_kw = 17")
    agent.report("base", power_kw=14)
    agent.report("heat_pump", power_kw=0, indoor_c=16, outdoor_c=-5)
    agent.report("car", **PLUGGED_IN | {"leaves_in_h": 0.5})
    assert agent.home._household.bids(0, AGENT).p_min_kw.sum() == pytest.approx(17)


def test_such_a_car_still_keeps_the_sum_while_it_runs_on_its_own(tmp_path):
    agent = Agent(tmp_path, METER + SAID + CAR, top="main_fuse_kw = 9")
    agent.home._choices.choose({"pause": "on"})
    agent.report("base", power_kw=5)
    agent.report("car", **PLUGGED_IN)
    agent.home.bids(0, AGENT)
    agent.home.act(fresh(base=5))
    assert agent.ports["car"].command.setpoint_kw == pytest.approx(4)


@pytest.mark.parametrize("behind_meter", [(), ("car",), ("car", "battery")], ids="+".join)
def test_without_includes_the_fuse_is_kept_whatever_the_meter_measures(behind_meter):
    home = SimulatedHome(3, 9.2, behind_meter=behind_meter, car=charger(phases=1), battery=battery())
    intervals = [each for price in (CHEAP, DEAR, CHEAP) for each in home.run(price, 2)]
    assert sum(abs(kw) > 9.3 for each in intervals for kw in each.house_kw) <= 2


@pytest.mark.parametrize(("odds", "house_kw"), [(9.5, 4), (-9.5, 7.5)])
def test_what_an_earlier_release_found_out_about_the_meter_still_counts(tmp_path, odds, house_kw):
    (tmp_path / "data").mkdir()
    (tmp_path / "data/devices.json").write_text(json.dumps({"battery": {"on the meter": odds}}))
    agent = Agent(tmp_path, METER + BATTERY)
    agent.report("base", power_kw=4)
    agent.report("battery", power_kw=3.5, soc_percent=50)
    assert agent.home._household.net_kw() == house_kw
    assert 'includes = ["battery"]' in describe(agent.home._status)
