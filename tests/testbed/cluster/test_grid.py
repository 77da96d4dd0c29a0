"""Demand passes the import limit, on real processes."""

import json

import numpy as np
import pyarrow.parquet as pq
import pytest

from hushgrid.ledger.source import records_at
from hushgrid.system.errors import BadInput
from hushgrid_testbed.scenario.grid import Grid
from hushgrid_testbed.scenario.markets import CAP, FLOOR
from hushgrid_testbed.scenario.scenario import Settings, load_scenario, write_scenario
from tests.ledger import outside_verifier as outside
from tests.protocol.simulated.grid import HOMES, TERMS, town
from tests.testbed.cluster.runs import assert_checks_clean, hushgrid, lines


def written(folder):
    market = town(2.0, 13.0, 2.0)
    grid = Grid(TERMS, np.array([-30.0, 60.0, 60.0]), np.array([10.0, np.nan, 10.0]))
    settings = Settings(intervals=3, price_floor=FLOOR, price_cap=CAP)
    write_scenario(
        folder, settings, np.array(market.roles) == "generator", map(market.bids, range(3)), grid=grid
    )
    return folder


@pytest.mark.processes
@pytest.mark.parametrize(
    "flags", [("--ledger", "etcd"), ("--field", "--cell-hosts", 10)], ids=["etcd", "cells"]
)
def test_batteries_discharge_and_the_fresh_record_states_the_excess(tmp_path, flags):
    scenario, out = written(tmp_path / "scenario"), tmp_path / "run"
    ran = hushgrid("run", scenario, "--out", out, "--hosts", 2, *flags)
    assert ran.returncode == 0 and "40.0 kW OVER THE LIMIT" in ran.stdout, ran.stdout + ran.stderr
    assert_checks_clean(scenario, out)

    records = lines(out / "ledger.jsonl")
    found = [
        (each["status"], each["import_kw"], each["over_limit_kw"], each["meter_stale"]) for each in records
    ]
    assert found == [("fresh", 85.0, 0.0, False), ("fresh", 190.0, 40.0, False), ("fresh", 45.0, 0.0, True)]
    assert (len(records[0]["leaves"]) > 1) == ("--field" in flags)
    rows = pq.read_table(out / "setpoints").to_pylist()
    for interval, battery_kw in enumerate((2.0, -2.0, 0.0)):
        batteries = [row for row in rows if (row["interval"], row["device"]) == (interval, "battery")]
        assert [(row["setpoint_kw"], row["stale"]) for row in batteries] == [(battery_kw, False)] * HOMES
    assert [record.hash for record in records_at(out / "ledger.jsonl")] == [each["hash"] for each in records]
    for record, line in zip(records_at(out / "ledger.jsonl"), records, strict=True):
        assert outside.hashed_bytes(json.loads(json.dumps(line))) == record.header


def test_a_grid_without_a_row_for_each_interval_is_refused(tmp_path):
    scenario = written(tmp_path / "scenario")
    pq.write_table(pq.read_table(scenario / "grid.parquet").slice(1), scenario / "grid.parquet")
    with pytest.raises(BadInput, match="exactly one row for each interval from 0 to 2"):
        load_scenario(scenario)
