"""A host is charged for the CPU time that its packet took, and not for a pause that fell on it."""

from types import SimpleNamespace

import pytest

from hushgrid.transport import stopwatch


@pytest.mark.parametrize("others_s", [0.0, 0.0009, 5.0])
@pytest.mark.parametrize("paused_s", [0.0, 0.0001, 3.0])
@pytest.mark.parametrize("work_s", [0.00001, 0.0005, 0.1])
def test_it_never_gives_less_than_the_work_nor_a_millisecond_more(monkeypatch, others_s, paused_s, work_s):
    clocks = SimpleNamespace(monotonic=lambda: wall_s, thread_time=lambda: cpu_s)
    monkeypatch.setattr(stopwatch, "time", clocks)
    watch, wall_s, cpu_s = stopwatch.Stopwatch(), 0.0, 0.0
    watch.start()
    wall_s = cpu_s = others_s
    watch.start()
    wall_s, cpu_s = wall_s + work_s + paused_s, cpu_s + work_s
    assert work_s - 1e-9 <= watch.cpu_s() <= work_s + 0.001
