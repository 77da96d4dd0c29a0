"""What an altered concentrator says of its hosts' records can't fork the ledger."""

import dataclasses
from itertools import product

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet import fleet as fleets
from hushgrid.protocol import messages as m
from tests.protocol.simulated.stories import INTERVALS, LEADER, PERIOD_S, Keys, Story, lie_about_cells
from tests.signed import committed, countersigned


@pytest.fixture
def sample_size(request, monkeypatch):
    monkeypatch.setattr(fleets, "SAMPLE_SIZE", request.param)


def all_vouch(cell, state):
    counts = {"nothing_newer": 6 + cell, "empty": 0, "ahead": 0, "missing_hosts": 0, "missing": []}
    witnesses = state.witnesses and replace(state.witnesses, **counts)
    return replace(state, witnesses=witnesses, heads=[], has_heard_enough=True)


@pytest.mark.slow
@pytest.mark.parametrize("sample_size", [256, 8], ids=["every host", "a few"], indirect=True)
def test_it_cannot_vouch_for_hosts_that_hold_lost_records(sample_size):
    story = Story("concentrators")
    story.play_to(1.5)
    story.stop(story.hosts[:1], until=3.6)
    story.play_to(3.55)
    lie_about_cells(story, all_vouch)
    story.put_back(2, auditor_too=True)
    story.play_to(5.4)
    assert len(story.ledger.records) == 2
    assert "signatures bear out fewer" in story.problem
    story.alter = lambda _, said: said
    story.assert_one_chain_that_clears()


@pytest.mark.slow
@pytest.mark.parametrize("sample_size", [8], indirect=True)
def test_nor_hide_a_record_that_only_a_few_hosts_outside_the_sample_hold(sample_size):
    story = Story("concentrators")
    few = [host for host in story.hosts[1:] if host.number not in story.cluster.setup.fleet.sample][:2]
    story.play_to(1.5)
    others = [host for host in story.hosts if host not in few]
    story.cluster.network.cut([*product([LEADER, *story.cluster.concentrators], others)], 1.5 * PERIOD_S)
    story.play_to(2.95)
    story.stop([LEADER], until=3.1)
    story.play_to(3.05)
    assert len(story.ledger.records) == 3
    del story.ledger.records[2:]
    story.stop(story.auditors, until=4.5)
    lie_about_cells(story, all_vouch)
    story.assert_one_chain_that_clears()


@pytest.mark.slow
@pytest.mark.parametrize("signature", [None, "false"])
def test_a_host_with_most_of_the_agents_that_signs_badly_holds_up_nobody(signature):
    story = Story("concentrators", host=[0, 0, 0, *range(1, 15), *[15] * 20])
    story.play_to(2.5)

    def alter(peer, said):
        if peer == story.hosts[15] and isinstance(said, m.Hello) and said.signed:
            return replace(said, signed=signature and replace(said.signed, signature=b"false"))
        return said

    story.alter = alter
    story.put_back(3, auditor_too=True)
    story.assert_one_chain_that_clears()
    assert story.statuses == ["fresh"] * INTERVALS


@pytest.mark.slow
def test_no_host_can_make_its_concentrators_report_too_large_to_send():
    story, sizes = Story("concentrators"), []
    story.play_to(2.5)
    rubbish = story.forgery(reason="x" * 2 * m.HELLO_RECORDS_BYTES)
    story.show(story.hosts[15:], [rubbish])
    showing = story.alter

    def alter(peer, said):
        if isinstance(said, m.CellStates):
            sizes.append(len(m.encode(said)))
        return showing(peer, said)

    story.alter = alter
    story.put_back(3, auditor_too=True)
    story.play_to(3.9)
    assert story.statuses == ["fresh"] * 4
    assert max(sizes) < m.HELLO_RECORDS_BYTES


@pytest.mark.slow
@pytest.mark.parametrize("forgery", ["a coordinator's alone", "the auditor's alone", "no record"])
def test_it_cannot_make_up_a_lost_record(forgery):
    story = Story("concentrators")
    story.play_to(2.6)
    forged = story.forgery()
    if forgery == "the auditor's alone":
        forged = countersigned(replace(forged, signature=None))
    shown = b"none" if forgery == "no record" else forged.header
    lie_about_cells(story, lambda _, state: replace(state, heads=[shown]))
    story.put_back(3, auditor_too=True)
    story.assert_one_chain_that_clears()
    assert story.statuses == ["fresh"] * INTERVALS


@pytest.mark.slow
def test_nor_with_both_keys_once_they_have_ended(monkeypatch):
    keys, story = Keys(monkeypatch), Story("concentrators")
    story.play_to(2.6)
    forged = committed(story.forgery())
    keys.change("coordinator", "auditor")
    keys.end("coordinator", "auditor")

    def lie(_, state):
        reply = m.Traced([forged.body]) if isinstance(state.reply, m.Traced) else state.reply
        return replace(state, heads=[forged.header], reply=reply)

    lie_about_cells(story, lie)
    story.put_back(3, auditor_too=True)
    story.assert_one_chain_that_clears()
    assert story.statuses == ["fresh"] * INTERVALS


@pytest.mark.slow
def test_nor_alter_one_that_it_passes_on():
    story, altered = Story("concentrators"), []
    story.play_to(1.5)
    forged = story.forgery()
    story.play_to(3.5)

    def lie(_, state):
        if not isinstance(state.reply, m.Traced):
            return state
        altered.append(state.reply)
        return replace(state, reply=m.Traced([*state.reply.records[:1], forged.body, b"none"]))

    lie_about_cells(story, lie)
    story.stop(story.hosts[:1], until=4.5)
    story.put_back(2, auditor_too=True)
    story.assert_one_chain_that_clears()
    assert altered


def test_the_sample_is_small_is_spread_over_the_hosts_and_hardly_changes_with_an_enrolment():
    fleet = Story().cluster.setup.fleet

    def of(agents, hosts):
        host, active = (np.arange(agents) % hosts).astype(np.int32), np.ones(agents, np.bool_)
        return dataclasses.replace(fleet, hosts=hosts, host=host, active=active).sample

    large, larger = of(400_000, 400_000), of(404_000, 404_000)
    assert 200 < len(large) < 320 and len(large.keys() ^ larger.keys()) < 20
    assert len(of(400_000, 4096)) > 200
    assert of(1000, 200) == dict.fromkeys(range(200), 5)
