"""Envelopes from a scenario, through real hosts or simulated ones, to the judge."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from hushgrid.market.bids import Row
from hushgrid.market.terms import HomeTerms
from hushgrid.system.errors import BadInput
from hushgrid_testbed.check.envelopes import Envelopes
from hushgrid_testbed.check.files import check_run
from hushgrid_testbed.scenario.markets import Market, nasty_market
from hushgrid_testbed.scenario.scenario import load_scenario
from hushgrid_testbed.simulator.audit import audit
from hushgrid_testbed.simulator.cluster import make_fleet
from tests.protocol.simulated.support import STANDARD, cluster_for
from tests.testbed.check.correct_run import Run, write_market
from tests.testbed.check.support import with_column
from tests.testbed.cluster.runs import hushgrid, lines

HOMES = 8


def evening(must_kw: float, supply_kw: float) -> list[Row]:
    rows = [Row(0, "unit", 0.0, -supply_kw, -30.0, 10.0)]
    for home in range(1, HOMES + 1):
        rows += [Row(home, "base", 1, 1, 0, 0), Row(home, "ev", 3, must_kw, 20, 20)]
        rows += [Row(home, "battery", 5, 0, 20, 20), Row(home, "heat_pump", 2, 0, 10, 90)]
    return rows


# In the shortage the cars must charge, so what the homes hold no longer fits their envelopes.
MARKET = Market(("generator",) + ("home",) * HOMES, [evening(0, 200), evening(3, 5), evening(0, 30)])
IMPORT_KW = [None, 4.0, 4.0, 6.0, 0.0, 2.0, 20.0, None, None]


@pytest.mark.processes
def test_a_run_keeps_to_its_envelopes_and_one_that_does_not_is_caught(tmp_path):
    scenario = with_column(write_market(tmp_path / "scenario", MARKET), "import_kw", IMPORT_KW)
    result = hushgrid("run", scenario, "--out", tmp_path / "run", "--hosts", 3)
    assert result.returncode == 0, result.stdout + result.stderr
    verdict = check_run(scenario, tmp_path / "run")
    assert verdict.ok and verdict.stale == {1: "shortage"}, [str(finding) for finding in verdict.findings]

    tables = [pq.read_table(path) for path in (tmp_path / "run/setpoints").glob("*.parquet")]
    run = Run(MARKET, lines(tmp_path / "run/ledger.jsonl"), pa.concat_tables(tables).to_pylist())
    envelopes = Envelopes(*load_scenario(scenario).envelopes_kw)
    for interval in 0, 1:
        steered_kw = [run.row(interval, 1, name)["setpoint_kw"] for name in ("ev", "battery", "heat_pump")]
        assert sum(steered_kw) == pytest.approx(4.0)
    assert run.judge(envelopes=envelopes).ok
    assert 2 in run.judge().broken
    held = run.row(1, 1, "battery")
    for wrong_kw in run.row(0, 1, "battery")["setpoint_kw"], held["setpoint_kw"] + 0.01:
        held["setpoint_kw"] = wrong_kw
        assert 4 in run.judge(envelopes=envelopes).broken
    held["setpoint_kw"] = run.row(1, 1, "heat_pump")["setpoint_kw"] = 0.0  # further than it had to give way
    assert 4 in run.judge(envelopes=envelopes).broken


@pytest.mark.parametrize("seed", range(4))
def test_nasty_markets_with_envelopes_keep_every_promise_under_faults(seed):
    market = nasty_market(seed, homes=40, intervals=6)
    limits_kw = np.random.default_rng(seed).choice([0, 1e-4, 1, 4, np.inf], (2, len(market.roles)))
    limits_kw[:, np.array(market.roles) == "generator"] = np.inf
    terms = HomeTerms(version=1).with_envelopes(*limits_kw)
    cluster = cluster_for(market, seed=seed, faults=STANDARD, fleet={"terms": (terms,)})
    cluster.run()
    assert not audit(cluster)


@pytest.mark.parametrize(
    ("values", "said"), [([None, -1] + [2] * 7, "row 1: export_kw is -1"), ([5] * 9, "row 0: only a home")]
)
def test_a_bad_envelope_is_refused_by_its_row(tmp_path, values, said):
    with pytest.raises(BadInput, match=said):
        load_scenario(with_column(write_market(tmp_path, MARKET), "export_kw", values))


def test_a_cell_has_only_its_own_homes_envelopes_and_the_fee():
    agents = np.arange(6, dtype=np.int32)
    terms = HomeTerms(version=1, fee=9.0).with_envelopes(agents + 2.0, np.full(6, np.inf))
    cells = {"host_cell": agents % 2, "cell_versions": (1, 1), "terms": (terms,)}
    own = make_fleet(agents < 0, agents, 0.0, 1.0, **cells).cell(1).terms_at(0)
    assert (own.version, own.fee, own.agent.tolist()) == (1, 9, [1, 3, 5])
    assert own.envelopes_of(agents[3:])[0].tolist() == [5, np.inf, 7]
