"""The faults that a run's hosts have noted, as the checker gets them."""

from types import SimpleNamespace
from unittest import mock

import pytest

from hushgrid_testbed.cluster.gather import scenario_faults, write_lines


@pytest.mark.parametrize(
    ("kind", "at", "clearing_s", "last"),
    [
        ("agent_crash", 1.0, 29.0, 0),
        ("agent_crash", 1.0, 37.0, 1),
        ("host_kill", 1.0, 61.0, 2),
        ("agent_crash", 38.0, 37.0, 0),
        ("slow_host", 1.0, 37.0, 0),
    ],
)
def test_an_emulated_home_that_is_kept_down_until_a_late_record_misses_the_gates_before_it(
    tmp_path, kind, at, clearing_s, last
):
    run = mock.Mock(**{"notes.return_value": tmp_path / "faults.jsonl"})
    run.read_plan.return_value = SimpleNamespace(hosts=1, liars=[], field=True)
    write_lines(run.notes(0), [{"interval": 0, "kind": kind, "agents": [7], "at": at}])
    records = [
        SimpleNamespace(interval=n, gate_closed_at=30.0 * n, committed_at=clearing_s + 30.0 * n)
        for n in range(4)
    ]
    (fault,) = scenario_faults(run, records)
    assert fault.get("until", 0) == last
