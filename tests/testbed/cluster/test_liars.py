"""A scenario's liars, on real processes."""

import pytest

from hushgrid_testbed.check.files import check_run
from hushgrid_testbed.scenario.scenario import load_scenario
from tests.testbed.cluster.runs import hushgrid, lines, processes

pytestmark = pytest.mark.processes

FLEET = ("--homes", 30, "--generators", 6, "--intervals", 1, "--rating-kw", 50)


def played(tmp_path, lie_kw, scenario_flags=(), run_flags=()):
    scenario, out = tmp_path / "scenario", tmp_path / "run"
    for command in (
        ("scenario", scenario, *FLEET, "--liars", 2, "--lie-kw", lie_kw, *scenario_flags),
        ("run", scenario, "--out", out, *run_flags),
    ):
        if (result := hushgrid(*command)).returncode:
            raise RuntimeError(result.stdout + result.stderr)
    return load_scenario(scenario).liars.tolist(), out, check_run(scenario, out)


@pytest.mark.parametrize("field", [False, True], ids=["hosts", "field"])
def test_liars_are_left_out_and_named(tmp_path, field):
    flags = [("--hosts", 1), ("--field",)] if field else [("--hosts", 4, "--diameter", 2), ()]
    liars, out, verdict = played(tmp_path, 5000, *flags)
    assert (verdict.findings, verdict.fresh, len(liars)) == ([], 1, 2)
    assert [record["left_out"] for record in lines(out / "ledger.jsonl")] == [liars]
    assert lines(out / "named.jsonl") == [{"interval": 0, "agents": liars}]
    assert [(fault["kind"], fault["agents"]) for fault in lines(out / "faults.jsonl")] == [("liar", liars)]
    hosts = [process["agents"] for process in processes(out).values()]
    assert field or all([liar] in hosts for liar in liars)


def test_a_lie_that_is_counted_makes_the_price_wrong(tmp_path):
    _, out, verdict = played(tmp_path, 20, ("--hosts", 3))
    assert lines(out / "ledger.jsonl")[0]["left_out"] == [] and {1, 2} <= set(verdict.broken)
