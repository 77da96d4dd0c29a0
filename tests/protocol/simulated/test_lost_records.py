"""A new leader writes no record until witnesses vouch for the ledger, and no one host can hold it up."""

import dataclasses
import math

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.fleet.directory import END_OF_TIME
from hushgrid.market.timetable import Timetable
from hushgrid.protocol import messages as m
from hushgrid.protocol.ledger import Override
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import hello_statement, sign_as_host, sign_record, summary_of
from hushgrid_testbed.faults.injection import Relay
from hushgrid_testbed.scenario.markets import HARD_MARKETS
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.stores import FixedMembership
from tests.findings.simulated import LEADER, health, once_at
from tests.protocol.simulated.support import cluster_for

PERIOD_S, INTERVALS, FOR_EVER_S = 30.0, 8, 1e6
OLD_KEY = 7
"""The signer whose key has been replaced, in the stories that have one."""

in_any_layout = pytest.mark.parametrize("layout", ["one cell", "cells", "concentrators"])


def gate_s(interval: float) -> float:
    return 5 + interval * PERIOD_S


class Story:
    """Host 0 has the three generators, and 15 others have a home each."""

    def __init__(self, layout: str = "one cell", host=None, min_share: float = 0.25, **setup) -> None:
        host = np.arange(-2, 16).clip(0) if host is None else np.array(host)
        fleet = {"min_share": min_share}
        if layout != "one cell":
            fleet |= {"host_cell": np.array([0, *[1] * 7, *[2] * 8], np.int32), "cell_versions": (1, 1, 1)}
        self.alter = lambda peer, message: message
        self._summonses: dict[int, m.Summon] = {}

        def altering(peer, world, build):
            relay = Relay(world)
            relay.send = lambda peers, message: world.send(peers, self._altered(peer, message))
            return build(relay)

        solar = HARD_MARKETS["zero_price"](len(host) - 3)  # it clears without any one host
        self.cluster = cluster_for(
            dataclasses.replace(solar, rows=solar.rows[:1] * INTERVALS),
            host=host,
            fleet=fleet,
            timetable=Timetable(PERIOD_S, EPOCH + gate_s(0), PERIOD_S - 5, INTERVALS),
            concentrators=2 * (layout == "concentrators"),
            wrap=altering,
            **setup,
        )
        self.hosts, self.ledger, self.auditors = (
            self.cluster.hosts,
            self.cluster.ledger,
            self.cluster.auditors,
        )

    def _altered(self, peer, message):
        """A host has its own key, so it signs a hello that it has changed."""
        said = self.alter(peer, message)
        if isinstance(said, m.Summon):
            self._summonses[said.nonce] = said
        if isinstance(said, m.Hello) and said != message and said.signed and said.signed == message.signed:
            summons = self._summonses[message.nonce]
            statement = hello_statement(summons.spell, summons.records_from, summary_of(said))
            return replace(said, signed=sign_as_host(statement, FixedMembership(None, peer.number)))
        return said

    def play_to(self, interval: float) -> None:
        network = self.cluster.network
        network.after(gate_s(interval) - network.now, lambda: None)
        network.run_until(lambda: False, gate_s(interval))

    def stop(self, peers, until: float = FOR_EVER_S) -> None:
        for peer in peers:
            self.cluster.kill(peer, gate_s(until) - self.cluster.network.now)

    def restart_the_leader(self) -> None:
        self.cluster.kill(LEADER, 1.0)

    def put_back(self, records: int, auditor_too: bool = False) -> None:
        """The ledger, to when it had so many."""
        self.restart_the_leader()
        del self.ledger.records[records:]
        if auditor_too:
            self.cluster.audit_log.put_back(records)

    def wipe(self, hosts) -> None:
        for host in hosts:
            self.cluster.kill(host, 1.0)
            self.cluster.disks[host].become({})

    def override(self, interval: int, nonce: str) -> None:
        self.ledger.notices["override"] = msgspec.json.encode(Override(interval, nonce))

    def show(self, hosts, records: list[Record], signer: int) -> None:
        """From now on these hosts say that they hold these records."""
        signed = [sign_record(each, signer, FixedMembership(None, signer)) for each in records]

        def alter(peer, message):
            if peer not in hosts or not isinstance(message, m.Hello):
                return message
            standing = replace(message.standing, next_interval=INTERVALS + 100)
            return replace(message, standing=standing, records=signed)

        self.alter = alter

    def forgery(self, **fields) -> Record:
        """The next record, as a leader would write it if the interval ran out."""
        head = self.ledger.records[-1]
        stale = {"status": "stale", "reason": "forged", "countersignature": None, "prev_hash": head.hash}
        interval = fields.get("interval", head.interval + 1)
        return replace(
            head, **stale | {"interval": interval, "gate_closed_at": EPOCH + gate_s(interval)} | fields
        )

    @property
    def problem(self) -> str | None:
        return health(self.cluster).problem

    def assert_one_chain_that_clears(self) -> None:
        self.play_to(INTERVALS - 0.1)
        assert {each.hash for each in self.ledger.confirmed} == {each.hash for each in self.ledger.records}
        assert len(self.ledger.records) == INTERVALS
        assert self.ledger.records[-1].status == "fresh"
        assert "forged" not in [record.reason for record in self.ledger.records]


@pytest.fixture
def old_key(monkeypatch):
    """Returns a function that sets the last interval which the key may sign."""
    verify, last = FixedMembership.verify, [END_OF_TIME - 1]

    def within_its_time(membership, signer, interval, *signed):
        return (signer != OLD_KEY or interval <= last[0]) and verify(membership, signer, interval, *signed)

    monkeypatch.setattr(FixedMembership, "verify", within_its_time)
    return lambda interval: last.__setitem__(0, interval)


# Silence proves nothing.


@in_any_layout
@pytest.mark.parametrize("auditor", ["up", "put back too", "late too"])
@pytest.mark.parametrize("kept", [0, 2, 3])
def test_a_restored_ledger_does_not_go_by_a_few_hosts_that_were_away(layout, auditor, kept, caplog):
    story = Story(layout)
    away = story.hosts[5:7] + story.hosts[-2:]
    story.play_to(kept - 0.1)
    story.stop(away, until=3.6)
    story.play_to(3.5)
    story.stop([host for host in story.hosts if host not in away], until=5.5)
    story.stop(story.auditors if auditor == "late too" else [], until=5.5)
    story.put_back(kept, auditor_too=auditor == "put back too")
    story.play_to(5.4)
    assert len(story.ledger.records) == kept
    assert "hosts 0, 1, 2, 3, 4 and 7 more, with 14 of the 18 agents" in story.problem
    assert f"writing no record: {story.problem}" in caplog.messages
    story.assert_one_chain_that_clears()


@in_any_layout
@pytest.mark.parametrize("auditor_is_late", [False, True])
def test_nor_by_most_hosts_if_the_auditor_knows_better(layout, auditor_is_late):
    story = Story(layout)
    story.play_to(1.5)
    story.stop(story.hosts[3:], until=3.6)
    story.play_to(3.55)
    story.stop(story.hosts[:3], until=5.5)
    story.stop(story.auditors if auditor_is_late else [], until=5)
    assert len(story.ledger.records) >= 3
    story.put_back(1)
    story.play_to(5.4)
    assert "the auditor's log has reached interval 3" in story.problem
    assert "hosts 0, 1, 2" in story.problem
    story.assert_one_chain_that_clears()


def test_nor_by_most_hosts_if_none_of_them_took_part_in_the_one_record_that_is_lost():
    story = Story(host=[0, 0, 0, *[0] * 5, *[1] * 5, *[2] * 5])
    story.play_to(1.5)
    story.stop(story.hosts[1:], until=2.6)
    story.play_to(2.5)
    assert story.ledger.records[2].status == "fresh"
    story.stop(story.hosts[:1], until=4.5)
    story.put_back(2)
    story.assert_one_chain_that_clears()


def test_nor_by_hosts_that_have_lost_their_disks_along_with_the_auditor():
    story = Story()
    story.play_to(3.5)
    story.stop(story.hosts[:3], until=5.5)
    story.wipe(story.hosts[3:])
    story.put_back(2)
    story.cluster.audit_log.put_back(0)
    story.assert_one_chain_that_clears()


def test_nor_by_hosts_that_have_all_lost_their_disks_while_the_auditor_is_late():
    story = Story()
    story.play_to(3.5)
    story.wipe(story.hosts)
    story.stop(story.auditors, until=5)
    story.put_back(2)
    story.play_to(4.9)
    assert len(story.ledger.records) == 2
    assert story.problem.endswith("it waits for the auditor")
    story.play_to(5.9)
    assert "has lost record 2" in story.problem


@in_any_layout
def test_nor_by_hosts_that_were_all_put_back_while_the_auditor_is_away(layout):
    story = Story(layout)
    story.play_to(1.5)
    copies = {host: dict(disk.entries) for host, disk in story.cluster.disks.items()}
    story.play_to(3.5)
    story.stop(story.auditors, until=5)
    story.stop(story.hosts, until=3.6)
    for host, entries in copies.items():
        story.cluster.disks[host].become(entries)
    story.put_back(2)
    story.play_to(4.9)
    assert len(story.ledger.records) == 2
    assert story.problem.endswith("it waits for the auditor")
    story.play_to(5.9)
    assert "has lost record 2" in story.problem


def test_but_a_failover_with_no_auditor_goes_on_if_the_hosts_have_kept_running():
    story = Story()
    story.play_to(1.5)
    story.stop(story.auditors)
    story.restart_the_leader()
    story.play_to(INTERVALS - 0.1)
    assert [record.reason for record in story.ledger.records[2:]] == ["no_auditor"] * 6


def test_nor_by_every_host_if_the_auditor_knows_of_stale_records_that_they_have_lost():
    story = Story()
    story.play_to(1.5)
    story.stop([LEADER], until=3.85)
    story.play_to(3.95)
    assert [record.status for record in story.ledger.records[2:]] == ["stale"] * 2
    story.wipe(story.hosts)
    story.put_back(2)
    story.play_to(5.9)
    assert len(story.ledger.records) == 2
    assert "has lost record 2" in story.problem


_ONE_HAS_MOST = [0, 0, 0, *range(1, 8), *[8] * 12]


@pytest.mark.parametrize("host", [None, _ONE_HAS_MOST], ids=["of one home", "with most of the agents"])
def test_nor_by_one_host_that_still_holds_records_which_were_given_up(host):
    story = Story(host=host)
    story.play_to(2.5)
    story.stop(story.hosts[-1:], until=4.6)
    story.wipe(story.hosts[:-1])
    story.put_back(1)
    story.play_to(3.2)
    story.override(1, "meant")
    story.play_to(4.5)
    acted_on = list(story.ledger.records)
    assert len(acted_on) >= 4
    story.stop(story.hosts[:-1], until=6)
    story.put_back(1)
    story.play_to(5.9)
    assert len(story.ledger.records) == 1
    assert "it waits for hosts" in story.problem
    story.play_to(7.5)
    assert story.ledger.records[: len(acted_on)] == acted_on


@pytest.mark.parametrize("away", ["nobody", "the auditor", "the auditor and the other hosts"])
def test_nor_do_its_records_win_because_it_has_most_of_the_agents(away):
    story = Story(host=_ONE_HAS_MOST)
    story.play_to(2.5)
    story.stop(story.hosts[-1:], until=4.6)
    story.wipe(story.hosts[:-1])
    story.put_back(1)
    story.play_to(3.2)
    story.override(1, "meant")
    story.play_to(4.7)
    acted_on = list(story.ledger.records)
    story.stop(story.auditors * ("auditor" in away) + story.hosts[:-1] * ("hosts" in away), until=5.8)
    story.put_back(1)
    story.play_to(7.5)
    assert story.ledger.records[: len(acted_on)] == acted_on
    assert (len(acted_on), story.ledger.records[7].status) == (5, "fresh")


@in_any_layout
def test_hosts_whose_records_it_cannot_verify_do_not_vouch_for_the_ledger(layout, monkeypatch):
    story = Story(layout)
    story.play_to(3.5)
    story.put_back(2, auditor_too=True)
    with monkeypatch.context() as patch:  # only hosts have the directory that lists the key
        patch.setattr(FixedMembership, "verify", lambda *_: False)
        story.play_to(5.4)
    assert len(story.ledger.records) == 2
    assert "Hosts of 18 hold newer records that it can't verify" in story.problem
    story.restart_the_leader()
    story.assert_one_chain_that_clears()


def test_one_fresh_record_that_every_host_has_lost_too_comes_back_from_the_auditor():
    story = Story()
    story.play_to(2.95)
    story.wipe(story.hosts)
    story.put_back(2)
    story.assert_one_chain_that_clears()


_NO_WITNESS = pytest.param(
    True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="F2: no witness knows of it")
)


@pytest.mark.parametrize("auditor_too", [False, _NO_WITNESS])
def test_one_stale_record_that_only_a_few_absent_hosts_hold_is_not_written_again(auditor_too):
    story = Story()
    story.play_to(1.5)
    story.stop(story.hosts[2:], until=3)
    story.play_to(2.95)
    story.stop(story.hosts[:2], until=5.5)
    story.put_back(2, auditor_too)
    story.play_to(5.4)
    assert {each.hash for each in story.ledger.confirmed if each.interval == 2} == {
        each.hash for each in story.ledger.confirmed[2:3]
    }
    story.assert_one_chain_that_clears()


@in_any_layout
def test_nor_one_that_hosts_granted_while_the_auditor_was_away(layout):
    story = Story(layout)
    story.play_to(1.5)
    story.stop(story.auditors, until=3)
    once_at(story.cluster, "after appending", 3, lambda: story.stop(story.hosts[2:], until=3))
    story.play_to(2.95)
    story.stop(story.hosts[:2], until=5.5)
    story.put_back(2)
    story.assert_one_chain_that_clears()


# The operator.


@in_any_layout
def test_only_an_order_that_is_given_during_the_wait_and_names_the_interval_ends_it(layout):
    story = Story(layout)
    story.play_to(3.5)
    story.wipe(story.hosts)
    story.put_back(2)
    story.override(2, "in the old copy")
    story.play_to(4.2)
    story.override(3, "for another interval")
    story.play_to(4.5)
    assert len(story.ledger.records) == 2
    assert "has lost record 2; no host can give it back" in story.problem
    story.override(2, "meant")
    story.play_to(6.5)
    assert [record.status for record in story.ledger.records[5:]] == ["fresh"] * 2
    assert story.problem is None


def test_an_order_also_gives_up_records_that_hosts_hold_beyond_a_gap():
    story = Story()
    story.play_to(3.5)
    for disk in story.cluster.disks.values():
        del disk.entries["record", 1]
    story.put_back(1)
    story.play_to(4.5)
    assert story.problem == "hosts hold newer records than the ledger, but not 1; restore a backup"
    story.override(1, "meant")
    story.play_to(5.9)
    assert len(story.ledger.records) == 6


# What still clears unaided.


@in_any_layout
def test_a_first_start_and_a_restart_with_a_tenth_of_the_hosts_gone_for_good(layout):
    story = Story(layout)
    story.stop([story.hosts[3], story.hosts[12]])
    story.play_to(2.5)
    for node in story.cluster.nodes:
        story.cluster.kill(node, 2.0, power_loss=True)
    story.assert_one_chain_that_clears()
    assert [record.status for record in story.ledger.records] == ["fresh"] * INTERVALS


@in_any_layout
@pytest.mark.parametrize("moment", ["before appending", "after appending"])
@pytest.mark.parametrize("interval", [0, 2])
def test_a_failover_in_mid_commit_with_those_hosts_gone(layout, moment, interval):
    story = Story(layout, coordinators=2)
    story.stop([story.hosts[3], story.hosts[12]])
    story.play_to(interval - 0.05)
    leader = story.ledger.lease[0].now.__self__.peer
    once_at(story.cluster, moment, interval + (moment == "after appending"), lambda: story.stop([leader]))
    story.assert_one_chain_that_clears()
    assert [record.status for record in story.ledger.records[interval + 1 :]] == ["fresh"] * (7 - interval)


@pytest.mark.parametrize("large", [False, True], ids=["one home", "most homes"])
@pytest.mark.parametrize(
    "trick", ["silence", "claim", "nonsense", "other chain", "future", "other timetable"]
)
def test_no_one_host_holds_up_a_new_leader(trick, large):
    story = Story(host=[0, 0, 0, *range(1, 8), *[8] * (12 if large else 1)])
    story.play_to(2.5)
    member, forgery = story.hosts[-1:], story.forgery
    if trick == "silence":
        story.stop(member)
    shown = {
        "nonsense": [forgery(status="fresh"), forgery(status="fresh", interval=4)],
        "other chain": [forgery(prev_hash="0" * 64), forgery(interval=4)],
        "future": [forgery(interval=500)],
        "other timetable": [forgery(gate_closed_at=EPOCH)],
    }
    story.show(member, shown.get(trick, []), signer=0)
    story.restart_the_leader()
    story.assert_one_chain_that_clears()
    assert [record.status for record in story.ledger.records] == ["fresh"] * INTERVALS


@pytest.mark.parametrize("others_gone", [0, 1])
@pytest.mark.parametrize("moment", ["between intervals", "before appending"])
def test_nor_does_a_large_one_that_has_long_been_silent(moment, others_gone):
    story = Story(host=[0, 0, 0, *range(1, 8), *[8] * 12], coordinators=2)
    story.stop(story.hosts[-1 - others_gone :])
    story.play_to(1.9)
    leader = story.ledger.lease[0].now.__self__.peer
    if moment == "between intervals":
        story.stop([leader])
    else:
        once_at(story.cluster, moment, 2, lambda: story.stop([leader]))
    story.assert_one_chain_that_clears()
    assert [record.status for record in story.ledger.records[3:]] == ["fresh"] * 5


# Which records are believed.


@in_any_layout
def test_one_host_is_enough_under_a_key_that_is_in_use(layout):
    story = Story(layout)
    story.play_to(3.5)
    story.wipe(story.hosts[1:])
    story.put_back(1, auditor_too=True)
    story.assert_one_chain_that_clears()


@in_any_layout
@pytest.mark.parametrize("status", ["fresh", "stale"])
@pytest.mark.parametrize("hosts", [1, 2])
def test_a_replaced_key_and_a_few_hosts_neither_reach_the_ledger_nor_stop_it(layout, status, hosts, old_key):
    story = Story(layout)
    story.play_to(2.9)
    forged = story.forgery(status=status)
    story.show(story.hosts[:hosts], [forged, story.forgery(interval=4, prev_hash=forged.hash)], OLD_KEY)
    story.restart_the_leader()
    story.assert_one_chain_that_clears()


def test_nor_does_one_host_with_most_of_the_agents(old_key):
    story = Story(host=[0, 0, 0, *range(1, 8), *[8] * 12])
    story.play_to(2.9)
    story.show(story.hosts[-1:], [story.forgery()], OLD_KEY)
    story.restart_the_leader()
    story.assert_one_chain_that_clears()


@pytest.mark.parametrize(
    "fields", [{"status": "fresh"}, {"price": 5000.0}, {"generators": {0: -1e6}}, {"generators": {}}], ids=str
)
def test_no_key_vouches_for_a_schedule_that_the_auditor_has_not_countersigned(fields):
    story = Story()
    story.play_to(2.9)
    story.show(story.hosts[:1], [story.forgery(**fields)], signer=0)
    story.restart_the_leader()
    story.assert_one_chain_that_clears()


@in_any_layout
@pytest.mark.parametrize(("last_interval", "healed"), [(math.inf, 4), (3, 4), (2, 3)])
def test_half_of_the_agents_are_enough_under_an_old_key_within_its_time(
    layout, last_interval, healed, old_key
):
    story = Story(layout)
    story.play_to(3.5)
    records = list(story.ledger.records)
    old_key(min(last_interval, END_OF_TIME - 1))
    story.wipe(story.hosts)
    story.show(story.hosts[:7], records[2:], OLD_KEY)
    story.put_back(2)
    story.play_to(3.9)
    assert story.ledger.records == records[:healed]


def test_a_revocation_withdraws_what_was_believed(old_key):
    story = Story()
    story.play_to(2.9)
    story.show(story.hosts[:12], [story.forgery(interval=4)], OLD_KEY)
    story.stop([LEADER], until=4)
    story.play_to(4.5)
    assert "restore a backup" in story.problem
    old_key(2)
    membership = story.cluster.network.processes[LEADER].node.node._membership
    membership.fleet = dataclasses.replace(membership.fleet, version=2)
    story.play_to(4.7)
    assert "restore a backup" not in (story.problem or "")
