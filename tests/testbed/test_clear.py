"""`hushgrid.clear`, as a researcher would use it."""

import runpy
import subprocess
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import hushgrid
from hushgrid.system.errors import BadInput
from tests.cli.support import HOME, modules_beyond

COLUMNS = ["agent", "device", "p_max_kw", "p_min_kw", "price_lo", "price_hi"]
LOAD = (70, "base", 6, 6, 0, 0)
PLANT = (3, "unit", 0, -10, 20, 120)


def table(*rows):
    return pd.DataFrame(rows, columns=COLUMNS)


def test_case9_gives_the_dispatch_of_equal_marginal_cost():
    example = runpy.run_path(str(Path(__file__).parents[2] / "examples/case9.py"))
    a, b = np.array([costs[2:] for costs in example["GENERATORS"].values()]).T
    price = (315 + (b / (2 * a)).sum()) / (1 / (2 * a)).sum()
    result = example["result"]
    assert price == pytest.approx(24.0442, abs=1e-4)
    assert result.interpolated_price == pytest.approx(price, abs=1e-4)
    assert result.price == pytest.approx(price, rel=0.005)
    expected_kw = [*(-1000 * (price - b) / (2 * a)), 90e3, 100e3, 125e3]
    assert result.setpoints["setpoint_kw"].to_pylist() == pytest.approx(expected_kw, abs=1)
    assert result.setpoints["agent"].to_pylist() == [1, 2, 3, 5, 7, 9]


@pytest.mark.parametrize("consensus", ["tree", "gossip"])
def test_a_town_clears_by_the_weighting_asked_for(consensus):
    loads_kw = np.random.default_rng(0).uniform(0, 4, 200)
    homes = [(10 * home, "base", kw, kw, 0, 0) for home, kw in enumerate(loads_kw)]
    homes += [(10 * home, "battery", 1, -1, 0, 200) for home in range(200)]
    result = hushgrid.clear(table(*homes, (5, "unit", 0, -1000, 0, 100)), generators=[5], consensus=consensus)
    price = (loads_kw.sum() + 200) / 12
    assert result.record.consensus == consensus
    assert result.interpolated_price == pytest.approx(price, rel=1e-3)
    setpoints = result.setpoints.to_pandas().set_index(["agent", "device"])["setpoint_kw"]
    assert len(setpoints) == 401 and abs(setpoints.sum()) < 0.001 * loads_kw.sum()
    assert setpoints[1990, "base"] == loads_kw[199]
    assert setpoints[70, "battery"] == pytest.approx(1 - price / 100, abs=0.005)


@pytest.mark.parametrize("rows", [[LOAD, PLANT], [LOAD, (70, *PLANT[1:])]], ids=["two agents", "one"])
def test_the_smallest_markets_clear(rows):
    result = hushgrid.clear(pa.table(table(*rows)))
    assert result.interpolated_price == pytest.approx(80)
    assert sorted(result.setpoints["setpoint_kw"].to_pylist()) == pytest.approx([-6, 6])


def test_a_market_of_generators_alone_clears():
    assert hushgrid.clear(table(LOAD, PLANT), [3, 70]).interpolated_price == pytest.approx(80)


def test_a_shortage_gives_no_price():
    with pytest.raises(hushgrid.NotCleared, match="shortage of 3 kW"):
        hushgrid.clear(table(LOAD, PLANT), [3], price_cap=50)


@pytest.mark.parametrize(
    ("bids", "more", "said"),
    [
        (table(LOAD, (3, "unit", -10, 0, 20, 120)), {}, "bids row 1: p_min_kw 0.0 is above"),
        (table(LOAD, (3, "unit", 0, -10, None, 120)), {}, "bids row 1: price_lo is null"),
        (table(LOAD, (3, "unit", 0, -1e9, 20, 120)), {}, "agent 3's rows add up"),
        (table(LOAD).drop(columns="device"), {}, "column device"),
        (table(LOAD)[:0], {}, "no rows"),
        (table(LOAD, PLANT).assign(interval=[0, 1]), {}, "several intervals"),
        ("bids.csv", {}, "pandas or Arrow"),
        (table(LOAD, PLANT), {"generators": [4]}, "agent 4 has no row"),
        (table(LOAD, PLANT), {"consensus": "vote"}, "must be"),
        (table(LOAD, PLANT), {"price_cap": float("nan")}, "price_cap"),
    ],
)
def test_a_mistake_is_named(bids, more, said):
    with pytest.raises(BadInput, match=said):
        hushgrid.clear(bids, **more)


@pytest.mark.processes
def test_without_the_testbed_it_says_what_to_install():
    script = f"import sys; sys.modules.update(dict.fromkeys({modules_beyond(HOME)}))\n"
    script += "import hushgrid; hushgrid.clear"
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert "pip install 'hushgrid[testbed]==" in done.stderr.splitlines()[-1]
