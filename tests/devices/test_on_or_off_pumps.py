"""A heat pump that is only on or off is scheduled wholly on or off, within its home's envelope."""

import math
import random
from dataclasses import replace

import numpy as np
import pytest

from hushgrid.devices.adapters.settings import parse_device
from hushgrid.devices.household import Household
from hushgrid.market.bids import Bids, Row
from hushgrid.market.outlook import FIRST_OUTLOOK
from hushgrid.market.rewriting import held_within, under_terms
from hushgrid.market.terms import NO_TERMS

AGENT = np.zeros(1, np.int32)
LIMITS = -1000.0, 17500.0
PUMP = {"max_kw": 3, "sg_ready": {"relays": ["one", "two"]}}
READINGS = {"indoor_c": 20.5, "outdoor_c": 5, "held": 0, "soc_percent": 25}


def envelope(import_kw=math.inf, export_kw=math.inf):
    return NO_TERMS.with_envelopes(np.array([import_kw]), np.array([export_kw]))


def pump_setpoints_kw(terms, base_kw=1.0, main_fuse_kw=math.inf, **others):
    """At every whole price."""
    tables = {"heat_pump": PUMP, "base": {}} | others
    ports = {name: parse_device(name, table, "test").port for name, table in tables.items()}
    for name, port in ports.items():
        for reading in port.ranges:
            port.report(reading, READINGS.get(reading, base_kw * (name == "base")))
    household = Household(ports, 300, main_fuse_kw=main_fuse_kw, limits=LIMITS)
    household.take_outlook(FIRST_OUTLOOK, terms)
    bids = under_terms(household.bids(0, AGENT), terms, AGENT[:0], LIMITS)
    powers_kw = np.array([np.bincount(bids.device, bids.power_kw(p, LIMITS)) for p in range(-300, 300)])
    steered_kw = powers_kw.sum(axis=1) - powers_kw[:, 1]
    import_kw, export_kw = terms.envelopes_of(AGENT)
    assert steered_kw.max() <= import_kw + 1e-6 and steered_kw.min() >= -export_kw - 1e-6
    return set(powers_kw[:, 0].round(6).tolist())


def test_a_pump_that_is_only_on_or_off_bids_to_run_only_if_it_fits():
    assert pump_setpoints_kw(envelope(3.0)) == {0, 3}
    assert pump_setpoints_kw(envelope(2.0)) == {0}
    assert pump_setpoints_kw(NO_TERMS, base_kw=9.0, main_fuse_kw=11.0) == {0}


@pytest.mark.parametrize("fee", [0.0, 150.0])
@pytest.mark.parametrize("base_kw", [-4.0, -1.5, 1.0])
@pytest.mark.parametrize("limits_kw", [(math.inf, math.inf), (6.0, math.inf), (math.inf, 3.0), (2.0, 2.0)])
@pytest.mark.parametrize("others", [{}, {"battery": {"capacity_kwh": 10, "max_kw": 5}}])
def test_a_pump_that_is_only_on_or_off_is_never_scheduled_in_between(fee, base_kw, limits_kw, others):
    assert pump_setpoints_kw(replace(envelope(*limits_kw), fee=fee), base_kw, **others) <= {0, 3}


def test_it_pays_the_fee_on_the_share_that_it_imports():
    rows = [Row(0, "base", -1, -1, 0, 0), Row(0, "pump (on or off)", 4, 0, 200, 200)]
    bids = under_terms(Bids.from_rows(rows), replace(NO_TERMS, fee=100.0), AGENT[:0], LIMITS)
    assert [bids.power_kw(price, LIMITS).sum() for price in (124, 126)] == [3, -1]


def drawn_home(draw):
    """Its pumps come first. They can be larger than the whole envelope, from export to import."""
    rows = []
    for name in ("a", "b")[: draw.randint(1, 2)]:
        worth = draw.choice([50, 100, 150])
        rows.append(Row(0, f"{name} (on or off)", draw.choice([2, 3, 6]), 0, worth, worth))
    worth, battery_kw = draw.uniform(20, 160), draw.choice([0, 2, 5])
    rows.append(Row(0, "battery", battery_kw, -battery_kw, worth - 20, worth + 20))
    rows.append(Row(0, "solar", 0, -draw.uniform(0, 8), 0, 0))
    return Bids.from_rows(rows)


@pytest.mark.parametrize("held", [False, True])
def test_a_home_keeps_its_envelope_with_each_such_pump_wholly_on_or_off(held):
    draw = random.Random(0)
    for _ in range(200):
        home, (import_kw, export_kw) = drawn_home(draw), draw.choices([2.0, 3.0, 5.0, math.inf], k=2)
        terms = replace(envelope(import_kw, export_kw), fee=draw.choice([0.0, 60.0]))
        bids = under_terms(home, terms, AGENT[:0], LIMITS)
        for price in (-500, -30, 20, 70, 120, 5000):
            powers_kw = np.bincount(bids.device, bids.power_kw(price + 0.123, LIMITS))
            if held:  # from an interval without an envelope
                powers_kw = held_within(bids, bids.device, home.power_kw(price, LIMITS))
            assert -export_kw - 1e-6 <= powers_kw.sum() <= import_kw + 1e-6
            assert np.minimum(powers_kw, home.p_max_kw - powers_kw)[:-2] == pytest.approx(0, abs=1e-6)
