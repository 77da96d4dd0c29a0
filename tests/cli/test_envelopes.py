"""`hushgrid envelopes` counts every load and plant behind a transformer, or names what it can't count."""

import math

import numpy as np
import pandapower as pp
import pytest

from tests.authority.enrolled import hushgrid

HOMES, USABLE_KW = 25, 237.5
HIGH, LOW = 0, 1


@pytest.fixture
def street():
    """One transformer of 250 kVA."""
    network = pp.create_empty_network()
    pp.create_buses(network, 2, [20, 0.4])
    pp.create_ext_grid(network, HIGH)
    pp.create_transformer(network, HIGH, LOW, "0.25 MVA 20/0.4 kV")
    return network


def propose(folder, network, homes=None):
    pp.to_json(network, folder / "network.json")
    rows = "".join(f"{agent},{LOW},22,20\n" for agent in range(HOMES))
    (folder / "homes.csv").write_text(homes or f"agent,bus,draws_kw,gives_kw\n{rows}")
    return hushgrid("envelopes", folder / "network.json", folder / "homes.csv", "--out", folder / "out.csv")


def limits_kw(folder, network, homes=None):
    code, printed = propose(folder, network, homes)
    assert code == 0, printed
    return [float(cell) for cell in (folder / "out.csv").read_text().splitlines()[1].split(",")[1:]]


def further_down(network):
    far = pp.create_bus(network, 0.23)
    pp.create_transformer_from_parameters(network, LOW, far, 0.2, 0.4, 0.23, 1, 4, 0, 0)
    pp.create_load(network, far, 0.15)


def on_each_phase(network):
    for phase in "abc":
        pp.create_asymmetric_load(network, LOW, **{f"p_{phase}_mw": 0.05})


DRAWN_AND_GIVEN_KW = {
    "load": (lambda n: pp.create_load(n, LOW, 0.15), 150, 0),
    "scaled": (lambda n: pp.create_load(n, LOW, 0.3, scaling=0.5), 150, 0),
    "out of service": (lambda n: pp.create_motor(n, LOW, 0.1, 1, in_service=False), 0, 0),
    "upstream": (lambda n: (pp.create_load(n, HIGH, 5), pp.create_svc(n, HIGH, 1, -10, 1, 90)), 0, 0),
    "a plant as a load": (lambda n: pp.create_loads(n, [LOW, LOW], [0.15, -0.1]), 150, 100),
    "sgen": (lambda n: pp.create_sgen(n, LOW, 0.1), 0, 100),
    "gen": (lambda n: pp.create_gen(n, LOW, 0.2, scaling=0.5), 0, 100),
    "three phases": (lambda n: pp.create_asymmetric_load(n, LOW, 0.05, 0.05, 0.05), 150, 0),
    "one phase each": (on_each_phase, 150, 0),
    "one phase": (lambda n: pp.create_asymmetric_load(n, LOW, 0.05), 150, 0),
    "asymmetric_sgen": (lambda n: pp.create_asymmetric_sgen(n, LOW, 0.04, 0.04, 0.04), 0, 120),
    "motor": (lambda n: pp.create_motor(n, LOW, 0.18, 1, efficiency_percent=90, loading_percent=50), 100, 0),
    "storage": (lambda n: pp.create_storage(n, LOW, 0.1, 1), 100, 100),
    "storage at rest": (lambda n: pp.create_storage(n, LOW, 0, 1, max_p_mw=0.1, min_p_mw=-0.05), 100, 50),
    "ward": (lambda n: pp.create_ward(n, LOW, 0.1, 0, 0.05, 0), 150, 0),
    "xward": (lambda n: pp.create_xward(n, LOW, 0.1, 0, 0.05, 0, 1, 1, 1), 150, 0),
    "shunt": (lambda n: pp.create_shunt(n, LOW, 0, 0.05, step=2, max_step=2), 100, 0),
    "behind another transformer": (further_down, 150, 0),
}


@pytest.mark.parametrize("kind", DRAWN_AND_GIVEN_KW)
def test_what_nobody_steers_takes_its_room(tmp_path, street, kind):
    add, *taken_kw = DRAWN_AND_GIVEN_KW[kind]
    add(street)
    assert limits_kw(tmp_path, street) == pytest.approx(
        [(USABLE_KW - kw) / HOMES for kw in taken_kw], abs=0.11
    )


def test_reactive_power_takes_room_both_ways(tmp_path, street):
    pp.create_shunt(street, LOW, -0.15)
    assert limits_kw(tmp_path, street) == pytest.approx(
        [math.sqrt(USABLE_KW**2 - 150**2) / HOMES] * 2, abs=0.11
    )


def test_a_power_flow_at_the_envelopes_overloads_no_transformer(tmp_path, street):
    pp.create_transformer_from_parameters(
        street, HIGH, LOW, 0.25, 20, 0.4, 1.44, 4, 0.8, 0.32, shift_degree=150
    )
    pp.create_motor(street, LOW, 0.05, 0.8, efficiency_percent=90)
    pp.create_ward(street, LOW, 0.04, 0.01, 0.02, 0)
    pp.create_storage(street, LOW, 0.03, 1)
    pp.create_load(street, LOW, HOMES * limits_kw(tmp_path, street)[0] / 1000)
    pp.runpp(street, numba=False)
    assert 90 < street.res_trafo.loading_percent.max() < 100


@pytest.mark.parametrize(
    ("add", "said"),
    [
        (lambda n: pp.create_svc(n, LOW, 1, -10, 1, 90), "svc 0"),
        (lambda n: pp.create_ext_grid(n, LOW), "ext_grid 1"),
        (lambda n: pp.create_dcline(n, LOW, pp.create_bus(n, 0.4), 0.1, 0, 0, 1, 1), "dcline 0"),
        (lambda n: pp.create_load(n, LOW, math.nan), "load 0: its power is not a number"),
        (
            lambda n: pp.create_transformer3w(
                n, HIGH, pp.create_bus(n, 10), LOW, "63/25/38 MVA 110/20/10 kV"
            ),
            "trafo3w 0",
        ),
    ],
)
def test_what_cannot_be_counted_is_refused_by_name(tmp_path, street, add, said):
    add(street)
    code, printed = propose(tmp_path, street)
    assert code == 2 and said in printed and not (tmp_path / "out.csv").exists()


def test_the_homes_may_come_from_a_spreadsheet_but_only_once_each(tmp_path, street):
    homes = "Our street\nAgent;Bus;Draws (kW);Gives (kW)\n0;1;300,5;\n1;1;37,5;0\n"
    assert "line 5: agent 0 is listed twice" in propose(tmp_path, street, homes + "0;1;1;1\n")[1]
    assert limits_kw(tmp_path, street, homes) == [200, 237.5]


def spare_behind_an_open_cable(network):
    spare = pp.create_bus(network, 20)
    cable = pp.create_line(network, HIGH, spare, 0.1, "NA2XS2Y 1x95 RM/25 12/20 kV")
    pp.create_transformer(network, spare, LOW, "0.25 MVA 20/0.4 kV")
    pp.create_switch(network, spare, cable, "l", closed=False)
    return [LOW] * 40


def spare_behind_an_open_coupler(network):
    spare = pp.create_bus(network, 20)
    pp.create_transformer(network, spare, LOW, "0.25 MVA 20/0.4 kV")
    pp.create_switch(network, spare, HIGH, "b", closed=False)
    return [LOW] * 40


def spur_at_a_higher_voltage(network):
    spur = pp.create_bus(network, 1)
    pp.create_transformer_from_parameters(network, spur, LOW, 0.16, 1, 0.4, 1, 4, 0, 0)
    return [LOW] * 35 + [spur] * 5


def homes_further_down(network):
    lane = pp.create_bus(network, 0.23)
    pp.create_transformer_from_parameters(network, LOW, lane, 0.1, 0.4, 0.23, 1, 4, 0, 0)
    return [LOW] * 30 + [lane] * 10


def two_lanes_and_no_home_between(network):
    lanes = pp.create_buses(network, 2, 0.23).tolist()
    for lane in lanes:
        pp.create_transformer_from_parameters(network, LOW, lane, 0.2, 0.4, 0.23, 1, 4, 0, 0)
    return lanes * 20


def two_lanes_beside_a_solar_farm(network):
    pp.create_sgen(network, LOW, 0.06)
    return two_lanes_and_no_home_between(network)


def a_lane_between_two_streets(network):
    other, lane = pp.create_bus(network, 0.4), pp.create_bus(network, 0.23)
    pp.create_transformer(network, HIGH, other, "0.25 MVA 20/0.4 kV")
    for street in LOW, other:
        pp.create_transformer_from_parameters(network, street, lane, 0.4, 0.4, 0.23, 1, 4, 0, 0)
    return [lane] * 80


def at_the_end_of_a_cable(network):
    end = pp.create_bus(network, 0.4)
    pp.create_line(network, LOW, end, 0.3, "NAYY 4x150 SE")
    return [end] * 40


@pytest.mark.parametrize(
    "build",
    [
        spare_behind_an_open_cable,
        spare_behind_an_open_coupler,
        spur_at_a_higher_voltage,
        homes_further_down,
        two_lanes_and_no_home_between,
        two_lanes_beside_a_solar_farm,
        a_lane_between_two_streets,
        at_the_end_of_a_cable,
    ],
)
def test_homes_at_their_envelopes_fill_the_fullest_transformer_and_no_more(tmp_path, street, build):
    buses = build(street)
    rows = "".join(f"{agent},{bus},11,11\n" for agent, bus in enumerate(buses))
    code, printed = propose(tmp_path, street, f"agent,bus,draws_kw,gives_kw\n{rows}")
    assert code == 0 and "Warning" not in printed, printed
    _, *envelopes_kw = np.loadtxt(tmp_path / "out.csv", delimiter=",", skiprows=1).T
    loads = pp.create_loads(street, buses, 0.0)
    for sign, own_kw in zip((1, -1), envelopes_kw, strict=True):
        street.sgen["in_service"] = sign < 0
        street.load.loc[loads, "p_mw"] = sign * np.minimum(own_kw, 11) / 1000
        pp.runpp(street, numba=False)
        assert 85 < street.res_trafo.loading_percent.max() <= 100


def test_a_transformer_that_the_least_envelopes_overload_is_named(tmp_path, street):
    pp.create_load(street, LOW, 0.22)
    code, printed = propose(tmp_path, street)
    assert code == 0 and "Warning: transformer 0 has room for 0.7 kW" in printed


def test_homes_whose_only_transformer_has_no_supply_are_refused(tmp_path, street):
    street.ext_grid.loc[0, "bus"] = pp.create_bus(street, 20)
    code, printed = propose(tmp_path, street)
    assert code == 2 and "no transformer feeds bus 1" in printed


def test_a_home_whose_bid_would_stand_out_gets_little_more_than_the_crowd(tmp_path, street):
    alone = pp.create_bus(street, 0.4)
    pp.create_transformer(street, HIGH, alone, "0.25 MVA 20/0.4 kV")
    crowd = "".join(f"{agent},{LOW},22,20\n" for agent in range(1, 80))
    homes = f"agent,bus,draws_kw,gives_kw\n0,{alone},22,20\n{crowd}"
    assert limits_kw(tmp_path, street, homes) == [pytest.approx(3.7, abs=0.1), math.inf]
