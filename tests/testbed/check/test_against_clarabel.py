"""A real run with a grid connection, envelopes, ties and negative prices, by `check` and by Clarabel.

Clarabel gets the bids unclipped, with the envelopes as constraints, so it shares no step with the judge.
"""

import numpy as np
import pyarrow.parquet as pq
import pytest

from hushgrid.market.bids import Bids, Row
from hushgrid.market.connection import GridBid, Terms
from hushgrid_testbed.check.central import Curves, dispatch_kw, solve
from hushgrid_testbed.check.files import check_run
from hushgrid_testbed.scenario.grid import Grid
from hushgrid_testbed.scenario.scenario import Settings, write_scenario
from tests.market.support import HOMES, LIMITS, cost_of, least_cost, random_market
from tests.testbed.check.support import with_column
from tests.testbed.cluster.runs import hushgrid, lines

SEED = 0
TERMS = Terms(target_kw=60, limit_kw=80, export_limit_kw=60, peak_price=40, export_spread=20)
STEP = 20.0
"""Homes have their steps at multiples of this."""
OTHER_KW = [5.0] * 8 + [-90.0, 120.0] * 2 + [900.0] * 4


def rows_of(bids: Bids) -> list[Row]:
    columns = bids.agent, bids.device, bids.p_max_kw, bids.p_min_kw, bids.price_lo, bids.price_hi
    return [Row(agent, bids.names[device], *rest) for agent, device, *rest in zip(*columns, strict=True)]


def cheapest_split(rows: list[Row], setpoints_kw: dict) -> np.ndarray:
    """Each row's part of its device's setpoint."""
    row_kw = np.zeros(len(rows))
    for device, kw in setpoints_kw.items():
        own = [number for number, row in enumerate(rows) if row[:2] == device]
        curves = Curves(*np.array([*(rows[number][2:] for number in own), (-kw, -kw, 0, 0)], float).T)
        row_kw[own] = dispatch_kw(curves, solve(curves, *LIMITS, slack_kw=1e-5).middle)[:-1]
    return row_kw


@pytest.mark.processes
def test_what_check_accepts_costs_what_clarabel_finds(tmp_path):
    scenario, run = tmp_path / "scenario", tmp_path / "run"
    bids = [random_market(100 * SEED + interval)[0] for interval in range(len(OTHER_KW))]
    envelopes = random_market(SEED)[1]
    settings = Settings(intervals=len(bids), price_floor=LIMITS[0], price_cap=LIMITS[1])
    wholesale = np.array([least_cost(each, envelopes, 0.0)[1] // STEP * STEP for each in bids])
    grid = Grid(TERMS, wholesale, np.array(OTHER_KW))
    write_scenario(scenario, settings, np.arange(HOMES + 1) == HOMES, bids, grid=grid)
    for name, limits_kw in envelopes._asdict().items():
        with_column(scenario, name, [kw if kw < np.inf else None for kw in limits_kw])
    result = hushgrid("run", scenario, "--out", run, "--hosts", 3)
    assert result.returncode == 0, result.stdout + result.stderr
    verdict = check_run(scenario, run)
    assert verdict.ok and not verdict.stale, [str(finding) for finding in verdict.findings]

    records, setpoints = lines(run / "ledger.jsonl"), pq.read_table(run / "setpoints").to_pylist()
    bound = 0
    for record, offered in zip(records, bids, strict=True):
        bid = GridBid(TERMS, record["wholesale_price"], record["residual_kw"])
        rows = rows_of(offered) + [Row(*row) for row in bid.rows(LIMITS, HOMES, unlimited_kw=1e3)]
        own = (row for row in setpoints if row["interval"] == record["interval"])
        setpoints_kw = {(row["agent"], row["device"]): row["setpoint_kw"] for row in own}
        setpoints_kw |= {(HOMES, "residual"): bid.residual_kw, (HOMES, "grid"): -record["import_kw"]}
        whole = Bids.from_rows(rows)
        cost, _ = least_cost(whole, envelopes, 0.0)
        found = cost_of(whole, cheapest_split(rows_of(whole), setpoints_kw), 0.0)
        assert found == pytest.approx(cost, rel=1e-6, abs=0.5), record["interval"]
        bound += cost - least_cost(whole, type(envelopes)(*np.full((2, HOMES + 1), np.inf)), 0.0)[0] > 5
    assert bound, "the envelopes must matter"
    assert any(record["price"] < 0 for record in records) and records[-1]["over_limit_kw"] > 0
    assert any(record["price"] == pytest.approx(record["wholesale_price"], 0.005, 0.01) for record in records)
