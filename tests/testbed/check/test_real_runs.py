"""The hard markets on real processes, held against the promises; then the same run, tampered with."""

import shutil

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from hushgrid_testbed.check.central import Imbalance, solve
from hushgrid_testbed.check.files import check_run
from hushgrid_testbed.scenario.markets import HARD_MARKETS, Market, nasty_market, one_after_another
from tests.testbed.check.correct_run import Run, curves_of, write_market
from tests.testbed.cluster.runs import hushgrid, lines

pytestmark = pytest.mark.processes

ON_THEIR_OWN = ("five_homes", "one_agent")
TOGETHER = one_after_another([make(40) for name, make in HARD_MARKETS.items() if name not in ON_THEIR_OWN])


def play(market: Market, folder, hosts: int):
    scenario, run = write_market(folder / "scenario", market), folder / "run"
    result = hushgrid("run", scenario, "--out", run, "--hosts", hosts)
    assert result.returncode == 0, result.stdout + result.stderr
    return scenario, run


def assert_cleared_where_possible(market: Market, scenario, run) -> None:
    verdict = check_run(scenario, run)
    assert verdict.ok, [str(finding) for finding in verdict.findings]
    answers = [solve(curves_of(rows), market.price_floor, market.price_cap) for rows in market.rows]
    assert verdict.stale == {i: a.reason for i, a in enumerate(answers) if isinstance(a, Imbalance)}


@pytest.mark.parametrize(
    ("market", "hosts"),
    [
        (HARD_MARKETS["five_homes"](5), 2),
        (HARD_MARKETS["one_agent"](1), 1),
        (nasty_market(seed=1, homes=20, intervals=10), 3),
    ],
    ids=["five_homes", "one_agent", "nasty"],
)
def test_small_fleets_clear(market, hosts, tmp_path):
    assert_cleared_where_possible(market, *play(market, tmp_path, hosts))


def test_hard_markets_clear_and_tampering_with_their_run_is_caught(tmp_path):
    """One test, so that the run is played once however the tests are shared out."""
    scenario, real = play(TOGETHER, tmp_path, hosts=4)
    assert_cleared_where_possible(TOGETHER, scenario, real)
    for promise, tamper in enumerate((overdraw, misprice, lose_a_record, guess_when_stale, shun_a_home), 1):
        copy = read_run(real)
        tamper(copy)
        forged = copy.write(tmp_path / "forged")
        assert promise in check_run(scenario, forged).broken, tamper.__name__
        shutil.rmtree(forged)
    untouched = read_run(real)
    untouched.rechain()
    assert check_run(scenario, untouched.write(tmp_path / "copy")).ok


def read_run(folder) -> Run:
    records = lines(folder / "ledger.jsonl")
    rows = pa.concat_tables(pq.read_table(path) for path in (folder / "setpoints").glob("*.parquet"))
    return Run(TOGETHER, records, rows.to_pylist())


def overdraw(run: Run) -> None:
    run.row(0, 3, "solar")["setpoint_kw"] += 0.1


def misprice(run: Run) -> None:
    run.records[0]["price"] += 0.05
    run.rechain()


def lose_a_record(run: Run) -> None:
    del run.records[-1]


def guess_when_stale(run: Run) -> None:
    next(record for record in run.records if record["status"] == "stale")["price"] += 1
    run.rechain()


def shun_a_home(run: Run) -> None:
    run.records[0]["left_out"] = [7]
    run.rechain()
