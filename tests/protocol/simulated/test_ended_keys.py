"""Ending a key withdraws no record. An auditor's key that has ended signs nothing new."""

import pytest

from hushgrid.protocol import messages as m
from hushgrid_testbed.scenario.markets import HARD_MARKETS
from hushgrid_testbed.simulator.machines import EPOCH
from tests.protocol.simulated.grid import order, town
from tests.protocol.simulated.stories import INTERVALS, LEADER, Keys, Story, in_any_layout
from tests.protocol.support import health
from tests.signed import committed

for_any_keys = pytest.mark.parametrize(
    "roles", [["coordinator"], ["auditor"], ["coordinator", "auditor"]], ids="+".join
)


def ended(monkeypatch, roles, layout="one cell", later_records=True):
    """Records 0 to 3 are under keys that have ended, and any later ones under the next."""
    keys, story = Keys(monkeypatch), Story(layout)
    story.play_to(3.5)
    keys.change(*roles)
    keys.end(*roles)
    story.play_to(5.3 if later_records else 3.55)
    return story


@pytest.mark.slow
@in_any_layout
@for_any_keys
@pytest.mark.parametrize("later_records", [False, True])
def test_the_auditor_gives_every_record_back(monkeypatch, layout, roles, later_records):
    story = ended(monkeypatch, roles, layout, later_records)
    story.put_back(1)
    story.assert_one_chain_that_clears()


@pytest.mark.slow
@in_any_layout
@for_any_keys
def test_hosts_give_them_back_by_the_hashes_from_a_later_one(monkeypatch, layout, roles):
    monkeypatch.setattr(m.outer, "RECORDS_AT_ONCE", 2)
    story = ended(monkeypatch, roles, layout)
    story.stop(story.hosts, until=5.35)
    story.put_back(1)
    story.put_the_log_back(0)
    story.assert_one_chain_that_clears()


@pytest.mark.slow
@in_any_layout
def test_they_need_no_later_one_if_only_a_coordinators_key_has_ended(monkeypatch, layout):
    story = ended(monkeypatch, ["coordinator"], layout, later_records=False)
    story.put_back(1, auditor_too=True)
    story.assert_one_chain_that_clears()


@pytest.mark.slow
@in_any_layout
@pytest.mark.parametrize("kept", [0, 2])
def test_with_no_log_and_no_later_record_the_leader_waits_for_a_backup(monkeypatch, layout, kept):
    story = ended(monkeypatch, ["auditor"], layout, later_records=False)
    story.put_back(kept, auditor_too=True)
    story.play_to(5.9)
    assert len(story.ledger.records) == kept
    assert "hold newer records that it can't verify" in story.problem
    story.ledger.records += story.ledger.confirmed[kept:4]
    story.assert_one_chain_that_clears()


@pytest.mark.slow
@in_any_layout
@for_any_keys
def test_a_whole_ledger_goes_on_with_an_empty_log(monkeypatch, layout, roles):
    story = ended(monkeypatch, roles, layout, later_records=False)
    story.put_the_log_back(0)
    story.assert_one_chain_that_clears()
    assert story.statuses == ["fresh"] * INTERVALS


@pytest.mark.slow
@pytest.mark.parametrize("liars", [1, 7])
def test_a_thief_of_both_keys_gets_no_record_in_once_they_have_ended(monkeypatch, liars):
    keys, story = Keys(monkeypatch), Story()
    story.play_to(1.5)
    forged = committed(story.forgery())
    later = committed(story.forgery(interval=3, prev_hash=forged.hash))
    keys.change("coordinator", "auditor")
    keys.end("coordinator", "auditor")
    story.play_to(2.5)
    story.show(story.hosts[-liars:], [forged, later])
    story.put_back(1, auditor_too=True)
    story.assert_one_chain_that_clears()


@pytest.mark.slow
@pytest.mark.parametrize("thief_has", ["a coordinator's key", "both keys, which have ended"])
def test_no_host_follows_a_thief(monkeypatch, thief_has):
    keys, story, standings = Keys(monkeypatch), Story(), {}
    story.alter = lambda peer, said: (isinstance(said, m.Acted) and standings.update({peer: said})) or said
    story.play_to(2.9)
    forged = story.forgery()
    if thief_has != "a coordinator's key":
        forged = committed(forged)
        keys.change("coordinator", "auditor")
        keys.end("coordinator", "auditor")
    story.play_to(2.99)
    leader = story.cluster.network.processes[LEADER]
    leader.pause(2.0)
    story.play_to(3.02)
    for host, said in standings.items():
        leader.send([host], m.Commit([forged.body], True, said.life, EPOCH + leader.now(), said.uptime_s))
    story.assert_one_chain_that_clears()
    assert story.cluster.network.dropped["unsigned_record"] == len(story.hosts)
    assert forged.hash not in [act.setpoints.hash for act in story.cluster.acts]


@pytest.mark.slow
@for_any_keys
@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("leader_until", [None, 5.5])
def test_devices_never_go_back_and_hosts_report_nothing(monkeypatch, roles, restarts, leader_until):
    """Generator 0 is alone on host 0, has a least output of 5 kW, and is out from interval 2 on."""
    monkeypatch.setitem(HARD_MARKETS, "zero_price", lambda _: town(1.0))
    keys, story = Keys(monkeypatch), Story(host=[0, *[1] * 10, *[2] * 10])
    story.play_to(1.5)
    order(story.cluster, generators={0: True})
    story.play_to(3.3)
    story.stop([LEADER] if leader_until else [], until=leader_until or 0)
    story.stop(story.hosts * restarts, until=3.35)
    keys.change(*roles)
    keys.end(*roles)
    story.assert_one_chain_that_clears()
    told = [act.setpoints for act in story.cluster.acts if act.host == 0]
    intervals = [each.interval for each in told]
    assert intervals == sorted(intervals)
    assert {(each.switched_off, *each.setpoint_kw) for each in told[intervals.index(2) :]} == {((0,), 0.0)}
    assert story.ledger.records[4].not_acted.tolist() == []
    seen = health(story.cluster)
    assert ([each.host for each in seen.hosts if each.damaged], seen.price_checks.holding) == ([], {})


@pytest.mark.slow
@pytest.mark.parametrize("batch", [1, 64])
def test_a_host_that_has_missed_records_under_an_ended_key_catches_up(monkeypatch, batch):
    for module in ("coordinator.catching_up", "cell.shelf"):
        monkeypatch.setattr(f"hushgrid.protocol.{module}.BATCH", batch)
    keys, story = Keys(monkeypatch), Story()
    story.play_to(0.5)
    story.stop(story.hosts[-1:], until=4.5)
    story.play_to(3.5)
    keys.change("auditor")
    keys.end("auditor")
    story.assert_one_chain_that_clears()
    assert [len(record.left_out) for record in story.ledger.records] == [0, 1, 1, 1, 1, 0, 0, 0]
