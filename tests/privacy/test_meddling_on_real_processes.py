"""A real coordinator whose messages are meddled with, against real homes and the real auditor."""

import json
import sys

import numpy as np
import pyarrow.parquet as pq
import pytest

from hushgrid_testbed.attack.estimators import GROUP_SUM
from hushgrid_testbed.attack.exposures import Exposure
from hushgrid_testbed.attack.recorded_run import read_run
from hushgrid_testbed.attack.trial import Interval
from hushgrid_testbed.attack.view import Coalition
from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.scenario.generate import Recipe, generate
from hushgrid_testbed.scenario.scenario import load_scenario
from tests.privacy import meddler

pytestmark = pytest.mark.processes


def play(folder, attack, deadline_s):
    generate(folder, Recipe(meddler.HOMES, meddler.GENERATORS, intervals=1))
    scenario = load_scenario(folder)
    options = Options(field=True, record_transcripts=True, deadline_s=deadline_s)
    with Launcher(scenario, folder / "run", options) as launcher:
        command = [sys.executable, meddler.__file__, attack.__name__, str(launcher.run.root)]
        launcher.programs["coordinator-0"].argv[:] = command
        launcher.start()
        launcher.deliver()
        launcher.collect()
    return next(read_run(scenario, folder / "run")), ~scenario.generator


def reasons_of(folder, kind):
    messages = pq.read_table(folder / "run" / "transcripts" / "messages", filters=[("kind", "=", kind)])
    return {json.loads(body)["reason"] for body in messages["body"].to_pylist()}


@pytest.mark.parametrize("attack", [meddler.LateAnswer, meddler.LateBegin])
def test_a_home_that_is_left_out_for_a_late_message_is_hidden_by_its_seal(tmp_path, attack):
    played, home = play(tmp_path, attack, deadline_s=240)
    interval, nobody = Interval(played, home), np.zeros(len(home), np.bool_)
    (victim,) = (agent for agent in played.decisive.agents if agent.host == meddler.VICTIM.number)
    assert played.record["status"] == "fresh" and not victim.opened
    assert "second_set" in reasons_of(tmp_path, "AuditRefusal")

    readings, exposures = interval.read_by(Coalition(nobody, has_the_auditor=False))
    assert not exposures.any()
    assert np.abs(readings[GROUP_SUM].value_kw[victim.agent]).min() > 1e6
    readings, exposures = interval.read_by(Coalition(nobody))
    assert exposures[victim.agent] == Exposure.LATE
    assert readings[GROUP_SUM].value_kw[victim.agent] == pytest.approx(
        interval.truth_kw[victim.agent], abs=1e-5
    )


def test_a_home_whose_role_counts_no_edge_gives_nothing_even_to_the_auditor(tmp_path):
    played, _ = play(tmp_path, meddler.FleetOfOne, deadline_s=10)
    assert played.record["status"] == "stale"
    assert "lacks_cover" in reasons_of(tmp_path, "Refusal")
    assert all(member.generator for transcript in played.transcripts for member in transcript.inputs)
