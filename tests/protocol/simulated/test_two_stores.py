"""Two leaders whose configs spell their stores alike never write two records for one interval (F3)."""

from collections import defaultdict
from copy import copy
from itertools import product

import pytest
from msgspec.structs import replace

from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator.cells import Cells
from hushgrid_testbed.simulator.stores import SharedLedger
from tests.findings.simulated import LEADER, once_at
from tests.protocol.simulated.test_lost_records import FOR_EVER_S, INTERVALS, Story, in_any_layout
from tests.protocol.simulated.test_new_directories import leader_of


class TwoStores(Story):
    def __init__(self, layout: str = "one cell", **setup) -> None:
        super().__init__(layout, coordinators=2, **setup)
        self.other = SharedLedger()
        self.first, self.second = self.cluster.coordinators

    def part(self, is_a_copy: bool = False) -> None:
        """The standby restarts on the other store."""
        cluster = self.cluster
        if self.ledger.lease[0] and leader_of(cluster) != self.first:
            self.first, self.second = self.second, self.first
        if is_a_copy:
            self.other.records, self.other.notices = copy(self.ledger.records), copy(self.ledger.notices)
        self.other.confirmed = self.ledger.confirmed
        cluster.ledger = self.other
        cluster.kill(self.second, 0.001)

    def cut(self, coordinator, peers) -> None:
        paths = [path for peer in peers for path in ((coordinator, peer), (peer, coordinator))]
        self.cluster.network.cut(paths, FOR_EVER_S)

    def problem_of(self, coordinator) -> str:
        return self.cluster.network.processes[coordinator].node.node.health().problem or ""

    def finish(self) -> list:
        """Returns the longer ledger."""
        self.play_to(INTERVALS - 0.05)
        hashes = defaultdict(set)
        for record in self.ledger.confirmed:
            hashes[record.interval].add(record.hash)
        assert [interval for interval, each in hashes.items() if len(each) > 1] == []
        return max(self.ledger.records, self.other.records, key=len)


@in_any_layout
@pytest.mark.parametrize(
    ("at", "is_a_copy"), [(None, False), (1.5, False), (1.5, True), (1.98, True)], ids=str
)
def test_one_stands_aside_and_says_so_and_the_market_goes_on(layout, at, is_a_copy, caplog):
    story = TwoStores(layout)
    if at:
        story.play_to(at)
    story.part(is_a_copy)
    records = story.finish()
    assert [record.status for record in records[4:]] == ["fresh"] * (INTERVALS - 4)
    (aside,) = (each for each in story.cluster.coordinators if "to another store" in story.problem_of(each))
    assert f"writing no record: {story.problem_of(aside)}" in caplog.messages
    assert aside == story.second or is_a_copy or not at


def test_it_takes_over_with_all_the_records_once_the_other_is_stopped():
    story = TwoStores()
    story.play_to(0.5)
    story.part()
    story.play_to(2.5)
    story.stop([story.first if len(story.ledger.records) == 3 else story.second])
    records = story.finish()
    assert (len(records), records[-1].status) == (INTERVALS, "fresh")


@pytest.mark.parametrize("moment", ["after granting", "before appending", "after appending"])
@pytest.mark.parametrize("is_stale", [False, True])
def test_nor_does_a_copy_that_is_made_in_mid_commit(moment, is_stale):
    story = TwoStores()
    story.play_to(1.5)
    story.stop(story.hosts[2:] * is_stale, until=3.5)
    once_at(story.cluster, moment, 2 + (moment == "after appending"), lambda: story.part(is_a_copy=True))
    records = story.finish()
    assert (records[2].status == "stale", records[-1].status) == (is_stale, "fresh")


_NO_WITNESS_IN_COMMON = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="F3: one has only the auditor, and the other only the hosts"
)


@pytest.mark.parametrize(
    ("without_the_auditor", "hosts"),
    [
        *product(["first", "both"], ["reach both", "are shared out", "have moved"]),
        ("second", "reach both"),
        pytest.param("second", "have moved", marks=_NO_WITNESS_IN_COMMON),
    ],
)
def test_nor_if_they_reach_different_witnesses(without_the_auditor, hosts):
    story = TwoStores()
    story.play_to(1.2)
    story.part(is_a_copy=True)
    story.play_to(1.6)
    for name in ("first", "second"):
        story.cut(getattr(story, name), story.auditors * (without_the_auditor in (name, "both")))
    moved = {"reach both": 0, "are shared out": 10, "have moved": 16}[hosts]
    story.cut(story.first, story.hosts[:moved])
    story.cut(story.second, story.hosts[moved:] * bool(moved))
    assert len(story.finish()) > 2


def test_nor_if_one_wakes_up_with_grants_that_have_lapsed():
    story = TwoStores()
    story.play_to(1.2)
    story.part(is_a_copy=True)
    story.play_to(1.6)
    story.stop(story.auditors, until=5)

    def pause_both(peer, name):
        if name == "sending AskGrant":
            story.cluster.on_moment = lambda *_: None
            other = story.second if peer == story.first else story.first
            story.cluster.network.processes[peer].pause(40)
            story.cluster.network.processes[other].pause(12)

    story.cluster.on_moment = pause_both
    assert len(story.finish()) == INTERVALS


# What must go on.


@in_any_layout
@pytest.mark.parametrize("trick", ["silence", "false rival", "old claim", "made-up record"])
def test_no_auditor_stops_stale_records_or_makes_one_up(layout, trick):
    story = Story(layout)
    story.play_to(1.5)
    old = story.cluster.audit_log.claims[0]
    forged = replace(old, interval=2, record=story.forgery().body)

    def alter(_, message):
        if isinstance(message, m.MayWrite):
            return replace(message, unless=old if trick == "old claim" else replace(forged, interval=500))
        return replace(message, claim=forged) if isinstance(message, m.LogEnd) else message

    story.alter = alter
    story.stop(story.auditors * (trick == "silence"))
    if trick == "made-up record":
        story.restart_the_leader()
    story.play_to(INTERVALS - 0.1)
    assert len(story.ledger.records) == INTERVALS
    assert "forged" not in [record.reason for record in story.ledger.records]


def test_nor_does_a_host_that_refuses_every_leader():
    story = Story()
    story.play_to(1.5)
    story.alter = lambda peer, message: (
        replace(message, is_given=False) if isinstance(message, m.Grant) and peer.number == 0 else message
    )
    story.stop(story.auditors)
    story.play_to(INTERVALS - 0.1)
    assert len(story.ledger.records) == INTERVALS


@pytest.mark.parametrize("auditor_is_away", [False, True])
def test_a_leader_that_was_only_paused_in_mid_commit_makes_nobody_stand_aside(auditor_is_away):
    story = Story(coordinators=2)
    story.play_to(1.5)
    story.stop(story.auditors * auditor_is_away, until=3.5)
    paused = story.cluster.network.processes[leader_of(story.cluster)]
    once_at(
        story.cluster,
        "sending AskGrant" if auditor_is_away else "sending AskToWrite",
        2,
        lambda: paused.pause(20),
    )
    story.assert_one_chain_that_clears()
    assert [record.status for record in story.ledger.records[4:]] == ["fresh"] * 4


def test_a_successor_writes_the_stale_record_that_was_claimed():
    story = Story()
    story.play_to(1.5)
    story.stop(story.hosts[2:], until=3.2)
    once_at(story.cluster, "before appending", 2, lambda: story.cluster.kill(LEADER, 1.0))
    story.play_to(3.1)
    claim = next(each for each in story.cluster.audit_log.claims if each.interval == 2)
    story.assert_one_chain_that_clears()
    assert story.ledger.records[2].body == claim.record


# Races.


def _left(reason: str, *values):
    return pytest.param(*values, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize(
    ("layout", "status", "pause_s"),
    [*product(["one cell", "cells", "concentrators"], ["stale", "fresh"], [2, 40])],
)
def test_nor_if_one_has_no_auditor_and_the_other_is_slow_to_append(layout, status, pause_s):
    story = TwoStores(layout)
    story.play_to(1.2)
    story.part(is_a_copy=True)
    story.play_to(1.6)
    story.cut(story.second, story.auditors)
    if status == "stale":
        story.alter = lambda _, said: replace(said, nonce=0) if isinstance(said, m.Opening) else said
    first = story.cluster.network.processes[story.first]
    story.cluster.on_moment = lambda *at: at == (story.first, "after appending") and first.pause(pause_s)
    assert len(story.finish()) > 2


def test_nor_if_that_other_stalls_before_its_claim_has_reached_the_hosts():
    story = TwoStores()
    story.play_to(1.2)
    story.part(is_a_copy=True)
    story.play_to(1.6)
    story.cut(story.second, story.auditors)
    network, stalls = story.cluster.network, []

    def alter(peer, said):
        if isinstance(said, m.AskGrant) and peer == story.first:
            if not stalls:
                stalls.append(network.now)
                network.processes[peer].pause(1.3)
            return m.Ping() if network.now < stalls[0] + 1 else said
        return replace(said, nonce=0) if isinstance(said, m.Opening) else said

    story.alter = alter
    assert len(story.finish()) > 2 and stalls


@pytest.mark.parametrize("seed", range(3))
def test_nor_if_that_other_has_given_up_on_the_concentrators_that_they_share(seed, monkeypatch):
    story = TwoStores("concentrators", seed=seed)
    story.play_to(1.2)
    story.part(is_a_copy=True)
    story.play_to(1.6)
    story.cut(story.second, story.auditors)
    is_live = Cells._is_live
    monkeypatch.setattr(
        Cells,
        "_is_live",
        lambda cells, at: cells._resources.number != story.first.number and is_live(cells, at),
    )
    first = story.cluster.network.processes[story.first]
    story.cluster.on_moment = lambda *at: at == (story.first, "after appending") and first.pause(40)
    assert len(story.finish()) > 2


@pytest.mark.parametrize(
    "copied", ["never", "before the gate", _left("F3: it looks like the leader's own store", "in mid-commit")]
)
def test_nor_if_one_dies_between_its_append_of_a_fresh_record_and_telling_anybody(copied):
    story = TwoStores()
    story.play_to(1.5)
    notices = {"never": {}, "before the gate": copy(story.ledger.notices)}.get(copied, story.ledger.notices)

    def strike():
        story.other.records, story.other.confirmed = story.ledger.records[:2], story.ledger.confirmed
        story.other.notices = copy(notices)
        story.cluster.ledger = story.other
        story.stop([story.second], until=3.2)
        story.stop([story.first])

    once_at(story.cluster, "after appending", 3, strike)
    assert len(story.finish()) == INTERVALS
