"""P1, P3 and P6 on real processes. They read homes before there were seals: see journal/attacks.md."""

import sys
from pathlib import Path

import numpy as np
import pytest

from hushgrid.protocol import messages as m
from hushgrid.protocol.record import Record
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.transport.auditor_keys import FileAuditorKeys
from hushgrid.transport.config import load_config
from hushgrid.transport.membership import FileMembership
from hushgrid_testbed.attack.active.judge import Truth, judge
from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.scenario.generate import Recipe, generate
from hushgrid_testbed.scenario.scenario import load_scenario
from hushgrid_testbed.transcripts.recorder import Entry, read_log
from tests.findings import meddler


def play(folder: Path, attack: type[meddler.Meddler], deadline_s: float) -> tuple[Record, Truth, list[Entry]]:
    generate(folder, Recipe(meddler.HOMES, meddler.GENERATORS, intervals=1, hosts=meddler.HOSTS))
    scenario = load_scenario(folder)
    with Launcher(
        scenario, folder / "run", Options(record_transcripts=True, deadline_s=deadline_s)
    ) as launcher:
        run = launcher.run
        launcher.programs["coordinator-0"].argv[:] = [
            sys.executable,
            meddler.__file__,
            attack.__name__,
            str(run.root),
        ]
        launcher.start()
        launcher.deliver()
    config = load_config(run.config("auditor-0"), AuditorConfig)
    membership = FileMembership(config)
    truth = Truth(membership.fleet, scenario.bids(0), FileAuditorKeys(config, membership).secrets().seal_key)
    entries = [entry for path in run.message_logs.glob("*/*") for entry in read_log(path)]
    return launcher.records[0], truth, sorted(entries, key=lambda entry: entry.at)


@pytest.mark.parametrize("attack", [meddler.LateAnswer, meddler.LateRollCall])
def test_a_home_that_is_evicted_for_a_late_message_is_hidden_by_its_seal(tmp_path: Path, attack) -> None:
    record, truth, entries = play(tmp_path, attack, deadline_s=240)
    colluding = truth.fleet.host == 0
    victims = set(truth.fleet.agents_of(meddler.VICTIM.number).tolist())
    assert record.status == "fresh"
    assert not judge(truth, entries, colluding).read
    assert judge(truth, entries, colluding, auditors_keys=True).read_exactly & victims
    assert "second_set" in {
        each.message.reason for each in entries if isinstance(each.message, m.AuditRefusal)
    }


def test_a_home_whose_edges_are_all_void_gives_nothing_even_to_the_auditor(tmp_path: Path) -> None:
    record, truth, entries = play(tmp_path, meddler.FleetOfOne, deadline_s=10)
    assert any(isinstance(entry.message, m.RollCall) and not entry.sent for entry in entries)
    assert record.status == "stale"
    assert not judge(truth, entries, np.zeros(truth.fleet.agents, np.bool_), auditors_keys=True).read
