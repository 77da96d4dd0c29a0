"""A small market for the judge, and what tests ask of its verdicts."""

import pyarrow as pa
import pyarrow.parquet as pq

from hushgrid.market.bids import Row
from tests.testbed.check.correct_run import Run


def with_column(scenario, name, values):
    table = pq.read_table(scenario / "agents.parquet")
    pq.write_table(table.append_column(name, pa.array(values, pa.float64())), scenario / "agents.parquet")
    return scenario


ROLES = ("generator",) * 2 + ("home",) * 4


def bids(load_kw: float, battery_kw: float = 2.0) -> list[Row]:
    """With loads of 1 kW the price is 44, on a slope. With 6.5 kW it is 300, on a tie."""
    rows = [
        Row(0, "unit", 0, -20, 20, 60),
        Row(0, "unit", 0, -10, 300, 300),
        Row(1, "unit", 0, -30, 300, 300),
    ]
    for home in range(2, 6):
        rows += [Row(home, "base", load_kw, load_kw, 0, 0), Row(home, "battery", battery_kw, 0, 100, 120)]
    return rows


def assert_breaks(run: Run, promise: int, interval: int | None, words: str, **terms) -> None:
    verdict = run.judge(**terms)
    assert not verdict.ok and promise in verdict.broken
    named = [
        f for f in verdict.findings if (f.promise, f.interval) == (promise, interval) and words in f.what
    ]
    assert named, [str(finding) for finding in verdict.findings]


def assert_clean(run: Run, **terms) -> None:
    verdict = run.judge(**terms)
    assert verdict.ok and not verdict.findings, [str(finding) for finding in verdict.findings]
