"""A lone auditor that is told to stop first lets a clearing end, so an orderly reboot costs no interval."""

import subprocess
import sys
from contextlib import closing

import pytest

from tests.protocol.simulated.stories import Story
from tests.protocol.support import once_at
from tests.transport.support import HOST_0, Network

NODE = """
import os, signal, sys
from pathlib import Path
from unittest import mock
from hushgrid.services.host.config import HostConfig
from hushgrid.transport import runtime
from hushgrid.transport.config import load_config

runtime._FINISH_WITHIN_S, steps_needed, steps = float(sys.argv[2]), float(sys.argv[3]), []

def step():
    steps.append(None)
    if len(steps) == 1:
        os.kill(os.getpid(), signal.SIGTERM)

with runtime.Runtime(load_config(Path(sys.argv[1]), HostConfig)) as running:
    running.every(0.1, step)
    running.run(mock.Mock(poll=lambda: 1.0), lambda: 7 if len(steps) < steps_needed else 8)
print(len(steps) >= steps_needed)
"""


@pytest.mark.processes
@pytest.mark.parametrize(("within_s", "steps", "has_ended"), [("50", "10", "True"), ("0.5", "inf", "False")])
def test_a_signal_waits_for_the_interval_in_progress_but_not_for_ever(tmp_path, within_s, steps, has_ended):
    with closing(Network(tmp_path)) as net:
        argv = [sys.executable, "-c", NODE, net.made.config_path(HOST_0), within_s, steps]
        assert subprocess.check_output(argv, text=True, timeout=90).strip() == has_ended


@pytest.mark.parametrize(("auditors", "in_mid_clearing"), [(1, 1), (2, None)])
def test_only_a_lone_auditor_has_one_and_only_until_its_record(auditors, in_mid_clearing):
    story, seen = Story(auditors=auditors), []

    def in_progress():
        return story.cluster.network.processes[story.auditors[0]].node.interval_in_progress()

    once_at(story.cluster, "sending AskOpening", 1, lambda: seen.append(in_progress()))
    story.play_to(1.9)
    assert [*seen, in_progress()] == [in_mid_clearing, None]
