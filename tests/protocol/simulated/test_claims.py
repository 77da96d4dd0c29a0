"""No claim stops a market that has one store (N21 to N23)."""

import math

import pytest
from msgspec.structs import replace

from hushgrid.fleet.directory import END_OF_TIME
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor.rules import claim_to_keep
from hushgrid.protocol.signing import sign_claim, sign_record
from hushgrid_testbed.simulator.machines import EPOCH
from hushgrid_testbed.simulator.stores import FixedMembership, VirtualLedger
from tests.findings.simulated import LEADER, once_at
from tests.protocol.simulated.test_lost_records import (
    INTERVALS,
    OLD_KEY,
    Story,
    gate_s,
    in_any_layout,
    old_key,  # noqa: F401
)


def plant(story: Story, interval: int, **fields) -> None:
    """A thief of a coordinator's key has had a claim granted."""
    claim = m.Claim(99, 1, interval, story.forgery(interval=interval).body, b"", **fields)
    story.cluster.audit_log.claims.append(sign_claim(claim, OLD_KEY, FixedMembership(None, OLD_KEY)))


@pytest.mark.parametrize("remedy", ["revoke", "override"])
def test_a_thiefs_claim_for_the_future_holds_nothing_up_once_it_is_dealt_with(remedy, old_key):  # noqa: F811
    story = Story()
    old_key(math.inf)
    story.play_to(2.5)
    plant(story, 500)
    story.play_to(4.5)
    assert "has reached interval 500" in story.problem
    if remedy == "revoke":
        old_key(2)
    else:
        story.override(3, "meant")
    story.play_to(INTERVALS - 0.1)
    assert [record.status for record in story.ledger.records[5:]] == ["fresh"] * 3


@pytest.fixture
def more_lost_than_shown(monkeypatch):
    """As if the ledger had lost more than the 64 records that a cell shows at once."""
    monkeypatch.setattr("hushgrid.protocol.cell.lost_records.BATCH", 1)


@pytest.mark.parametrize("kept", [3, 1])
def test_nor_does_a_revoked_thiefs_word_that_records_were_given_up(kept, old_key):  # noqa: F811
    story = Story()
    story.play_to(1.5)
    plant(story, 2, overrides=dict.fromkeys(range(60), "0" * 64))
    old_key(1)
    story.play_to(3.5)
    story.put_back(kept)
    story.assert_one_chain_that_clears()


def test_nor_if_many_records_are_lost(old_key, more_lost_than_shown):  # noqa: F811
    test_nor_does_a_revoked_thiefs_word_that_records_were_given_up(1, old_key)


@in_any_layout
@pytest.mark.parametrize("hosts", ["honest", "with little room", "mostly silent"])
def test_nor_if_the_chain_to_the_claim_takes_several_batches(layout, hosts, old_key, monkeypatch):  # noqa: F811
    monkeypatch.setattr("hushgrid.protocol.cell.lost_records.BATCH", 2)
    story = Story(layout)
    story.play_to(1.5)
    plant(story, 2, overrides={0: "0" * 64})
    old_key(1)
    story.play_to(5.5)

    def alter(peer, message):
        if not isinstance(message, m.Hello) or hosts == "honest":
            return message
        is_silent = hosts == "mostly silent" and peer.number != 3 and len(message.records) < 6
        return (
            replace(message, nonce=0)
            if is_silent and message.records
            else replace(message, records=message.records[:1])
        )

    story.alter = alter
    story.put_back(0)
    story.play_to(6.5)
    story.alter = lambda _, message: message
    story.assert_one_chain_that_clears()


def ask_the_auditor(story: Story, claim: m.Claim) -> None:
    log = story.cluster.audit_log
    held = log.newest()
    request = m.AskToWrite(0, claim.interval, claim, held.claim.name)
    log.grant(held, claim_to_keep(held.claim, request, held.log))


def lost_just_after_the_thiefs_claim(old_key, last_interval=3, interval=4) -> Story:  # noqa: F811
    story = Story()
    story.play_to(3.5)
    claim = m.Claim(99, 1, interval, story.forgery(interval=interval).body, b"", overrides={1: "0" * 64})
    ask_the_auditor(story, sign_claim(claim, OLD_KEY, FixedMembership(None, OLD_KEY)))
    old_key(last_interval)
    story.put_back(1)
    return story


def test_nor_if_they_are_lost_before_an_honest_leader_has_claimed_again(old_key):  # noqa: F811
    lost_just_after_the_thiefs_claim(old_key).assert_one_chain_that_clears()


def test_nor_if_the_thief_claims_an_interval_from_before_the_theft(old_key):  # noqa: F811
    lost_just_after_the_thiefs_claim(old_key, last_interval=2, interval=1).assert_one_chain_that_clears()


@pytest.mark.parametrize("replayed", [0, 1])
def test_nor_if_it_puts_its_word_on_an_honest_leaders_old_claim(replayed):
    story = Story()
    story.play_to(3.5)
    old = next(claim for claim in story.cluster.audit_log.claims if claim.interval == replayed)
    plant(story, 4)
    ask_the_auditor(story, replace(old, overrides={1: "0" * 64}))
    story.put_back(1)
    story.assert_one_chain_that_clears()


N522 = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="N522: a thief's false override takes the true ones with it"
)


@pytest.mark.parametrize("false", [[], pytest.param([5], marks=N522), pytest.param([0], marks=N522)], ids=str)
def test_but_a_true_override_outlasts_the_key_of_the_newest_claim(false, old_key):  # noqa: F811
    """The host with most of the agents still holds the records that were given up."""
    story = Story(host=[0, 0, 0, *range(1, 8), *[8] * 12])
    story.play_to(2.5)
    story.stop(story.hosts[-1:], until=4.6)
    story.wipe(story.hosts[:-1])
    story.put_back(1)
    story.play_to(3.2)
    story.override(1, "meant")
    story.play_to(4.7)
    acted_on = list(story.ledger.records)
    claim = m.Claim(99, 1, 5, story.forgery().body, b"", overrides=dict.fromkeys(false, "0" * 64))
    ask_the_auditor(story, sign_claim(claim, OLD_KEY, FixedMembership(None, OLD_KEY)))
    old_key(3)
    story.stop(story.hosts[:-1], until=5.8)
    story.put_back(1)
    story.play_to(7.5)
    assert story.ledger.records[: len(acted_on)] == acted_on


def test_an_empty_log_ends_that(old_key):  # noqa: F811
    """The key is revoked only from a later interval, so what it said before stands."""
    story = lost_just_after_the_thiefs_claim(old_key, last_interval=4)
    story.play_to(4.5)
    assert "was given up for another" in story.problem
    story.cluster.audit_log.put_back(0)
    story.assert_one_chain_that_clears()


@pytest.mark.parametrize("down_s", [1.0, 30.0], ids=["the same record", "a stale one"])
def test_the_record_that_a_successor_writes_after_an_override_is_not_taken_for_given_up(down_s):
    story = Story()
    story.play_to(1.5)
    story.stop(story.auditors + story.hosts[-1:], until=1.9)
    story.restart_the_leader()
    story.play_to(1.8)
    story.override(2, "meant")
    once_at(story.cluster, "before appending", 2, lambda: story.cluster.kill(LEADER, down_s))
    story.play_to(4.5)
    assert story.cluster.audit_log.claims[-1].overrides == {2: story.ledger.records[2].hash}
    story.put_back(1)
    story.assert_one_chain_that_clears()


@pytest.mark.parametrize("write_s", [0.8, 1.5])
def test_a_slow_auditors_grant_is_waited_for_while_the_host_of_most_agents_is_gone(write_s, monkeypatch):
    story = Story(host=[0, 0, 0, *range(1, 8), *[8] * 12])
    story.stop(story.hosts[-1:])
    story.play_to(1.5)
    auditor = story.cluster.network.processes[story.auditors[0]]
    story.cluster.on_moment = lambda _, name: name == "before granting" and auditor.pause(write_s)
    story.play_to(INTERVALS - 0.1)
    assert [record.status for record in story.ledger.records] == ["fresh"] * INTERVALS


@pytest.mark.parametrize("grounds", ["none", "a made-up claim", "the leader's own claim", "an old record"])
def test_nor_can_that_host_depose_the_leader_by_refusing_while_the_auditor_is_slow(grounds):
    story = Story(host=[0, 0, 0, *range(1, 8), *[8] * 12])
    story.play_to(1.5)
    own = story.cluster.audit_log.claims[-1]
    shown = {
        "a made-up claim": {"rival": replace(own, term=99, interval=500)},
        "the leader's own claim": {"rival": own},
        "an old record": {"head": sign_record(story.ledger.records[1], 0, FixedMembership(None, 0))},
    }.get(grounds, {})
    story.alter = lambda peer, message: (
        replace(message, is_given=False, **shown)
        if isinstance(message, m.Grant) and peer.number == 8
        else message
    )
    auditor = story.cluster.network.processes[story.auditors[0]]
    story.cluster.on_moment = lambda _, name: name == "before granting" and auditor.pause(1.5)
    story.play_to(INTERVALS - 0.1)
    assert [record.status for record in story.ledger.records] == ["fresh"] * INTERVALS


@pytest.mark.parametrize("write_s", [0.0, 1.5, 2.5])
def test_nor_stop_stale_records_with_a_true_claim_that_it_shows_only_in_its_refusals(write_s):
    story = Story(host=[0, 0, 0, *range(1, 8), *[8] * 12])
    story.play_to(1.5)
    rival = m.Claim(99, 1, 2, story.forgery().body, b"")
    rival = sign_claim(rival, 0, FixedMembership(None, 0))

    def alter(peer, message):
        if isinstance(message, m.Grant) and peer.number == 8:
            return replace(message, is_given=False, rival=rival)
        return replace(message, nonce=0) if isinstance(message, m.Opening) else message  # so stale

    story.alter = alter
    auditor = story.cluster.network.processes[story.auditors[0]]
    story.cluster.on_moment = lambda _, name: name == "before granting" and auditor.pause(write_s)
    story.play_to(INTERVALS)
    assert len(story.ledger.records) == INTERVALS


@pytest.mark.parametrize("totals", ["saved", "not saved", "damaged"])
def test_a_fresh_record_that_its_own_store_lacks_is_not_written_after_its_deadline(totals, monkeypatch):
    story = Story()
    story.play_to(1.5)
    if totals == "not saved":
        monkeypatch.setattr(VirtualLedger, "post", lambda *_: False)

    def strike():
        story.stop([LEADER], until=3.2)
        story.ledger.notices["sealed_totals"] += b"?" * (totals == "damaged")

    once_at(story.cluster, "before appending", 2, strike)
    story.assert_one_chain_that_clears()
    assert story.ledger.records[2].reason == "deadline"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F3: it looks like another leader's store")
def test_nor_if_that_store_is_put_back_before_the_append():
    story = Story()
    story.play_to(1.5)
    backup = dict(story.ledger.notices)

    def strike():
        story.stop([LEADER], until=3.2)
        story.ledger.notices.update(backup)

    once_at(story.cluster, "before appending", 2, strike)
    story.play_to(3.9)
    assert story.ledger.records[2].reason == "deadline"


@pytest.mark.parametrize("auditor_is_away", [False, True])
def test_nor_do_hosts_hold_up_the_stale_record_that_takes_its_place_a_moment_later(auditor_is_away):
    story = Story()
    story.play_to(1.5)
    story.stop(story.auditors, until=2.7)

    def strike():
        story.stop([LEADER], until=2.85)
        story.stop(story.auditors * auditor_is_away)

    once_at(story.cluster, "before appending", 2, strike)
    story.play_to(2.99)
    assert story.cluster.audit_log.claims[-1].interval == 2
    assert [record.reason for record in story.ledger.records] == [None, None, "deadline"]


def test_an_earlier_claim_that_only_one_small_host_granted_does_not_outrank_the_auditors():
    story = Story()
    network, one = story.cluster.network, story.hosts[5]
    to_the_rest = [(LEADER, host) for host in story.hosts if host != one]
    story.play_to(1.5)
    story.stop(story.auditors, until=3)

    def cut_at_the_poll(_, message):
        if isinstance(message, m.AskGrant):
            story.alter = lambda _, message: message
            network.cut(to_the_rest, gate_s(2.96) - network.now)
        return message

    def lose_the_store():
        story.stop([LEADER], until=3.6)
        del story.ledger.records[2:]

    def cut_at_the_grant():
        network.cut(to_the_rest, 3)
        once_at(story.cluster, "after appending", 3, lose_the_store)

    story.alter = cut_at_the_poll
    story.play_to(2.95)
    story.stop([one], until=3.5)
    story.stop([LEADER], until=3.05)
    once_at(story.cluster, "after granting", 2, cut_at_the_grant)
    story.play_to(3.5)
    assert (len(story.ledger.records), story.ledger.confirmed[-1].interval) == (2, 2)
    story.assert_one_chain_that_clears()


@pytest.mark.parametrize(
    ("host", "showing", "is_finished"), [(None, 1, False), ([0] * 14 + [1, 2], 1, False), (None, 9, True)]
)
def test_a_replaced_keys_claim_is_finished_only_on_the_word_of_several_hosts_with_half_of_the_agents(
    host,
    showing,
    is_finished,
    monkeypatch,
    old_key,  # noqa: F811
):
    """Its certificate still stands (N141)."""
    monkeypatch.setattr(FixedMembership, "verify_coordinator", lambda _, signer, *__: signer == OLD_KEY)
    story = Story(host=host)
    story.play_to(1.5)
    claim = sign_claim(m.Claim(99, 1, 2, story.forgery().body, b""), OLD_KEY, FixedMembership(None, OLD_KEY))
    story.alter = lambda peer, message: (
        replace(message, granted=claim)
        if peer in story.hosts[:showing] and isinstance(message, m.Hello)
        else message
    )
    story.restart_the_leader()
    story.play_to(2.9)
    assert (story.ledger.records[2].reason == "forged") == is_finished


@pytest.fixture
def in_a_key_change(monkeypatch):
    """The directory lists the leader's new key, and it still signs with the old."""
    verify = FixedMembership.verify
    monkeypatch.setattr(
        FixedMembership,
        "verify",
        lambda it, by, at, *signed: at != END_OF_TIME and verify(it, by, at, *signed),
    )
    monkeypatch.setattr(
        FixedMembership, "verify_coordinator", lambda it, by, _, *signed: verify(it, by, 0, *signed)
    )


@in_any_layout
def test_n241_a_replaced_keys_claim_that_most_hosts_may_have_granted_is_not_passed_over(
    layout, in_a_key_change
):
    """Hosts of 10 of the 18 agents grant it. Two of them get its record, and are away for the next leader."""
    story = Story(layout)
    story.play_to(1.5)
    story.stop(story.auditors + story.hosts[8:], until=3)
    once_at(story.cluster, "after appending", 3, lambda: story.stop(story.hosts[2:8], until=3))
    story.play_to(2.95)
    assert len(story.ledger.records) == 3
    story.stop(story.hosts[:2], until=5.5)
    story.put_back(2)
    story.assert_one_chain_that_clears()


def test_n241_a_host_that_shows_a_record_and_its_claim_counts_once(monkeypatch, old_key):  # noqa: F811
    monkeypatch.setattr(FixedMembership, "verify_coordinator", lambda _, signer, *__: signer == OLD_KEY)
    story = Story(host=[0] * 6 + [*range(1, 13)])
    story.play_to(1.5)
    claim = sign_claim(m.Claim(99, 1, 2, story.forgery().body, b""), OLD_KEY, FixedMembership(None, OLD_KEY))
    story.show(story.hosts[:1], [story.forgery()], OLD_KEY)
    show = story.alter
    story.alter = lambda peer, message: (
        replace(show(peer, message), granted=claim)
        if peer == story.hosts[0] and isinstance(message, m.Hello)
        else message
    )
    story.restart_the_leader()
    story.assert_one_chain_that_clears()


@pytest.mark.parametrize("remedy", ["revoke", "override"])
@pytest.mark.parametrize("dated", [{}, {"committed_at": EPOCH + 1e6}], ids=["in the past", "in the future"])
def test_n242_a_thiefs_last_record_with_made_up_homes_holds_nothing_up(remedy, dated, old_key, monkeypatch):  # noqa: F811
    story = Story()
    old_key(math.inf)
    story.play_to(1.5)
    claim = m.Claim(99, 1, 2, story.forgery(homes_enrolled=1000, **dated).body, b"")
    story.cluster.audit_log.claims.append(sign_claim(claim, OLD_KEY, FixedMembership(None, OLD_KEY)))
    story.restart_the_leader()
    story.play_to(2.5)
    old_key(2)
    monkeypatch.setattr(FixedMembership, "signed_at", EPOCH + gate_s(2.5 if remedy == "revoke" else 1))
    story.restart_the_leader()
    story.play_to(3.5)
    if remedy == "override":
        assert "its directory lacks 985 of the ledger's agents" in story.problem
        story.override(3, "meant")
    story.play_to(INTERVALS - 0.1)
    assert [record.status for record in story.ledger.records[5:]] == ["fresh"] * 3


@in_any_layout
@pytest.mark.parametrize("liar", [0, 1, 15])
def test_n302_one_host_and_a_replaced_key_cannot_say_that_a_claim_was_appended(
    layout,
    liar,
    monkeypatch,
    old_key,  # noqa: F811
):
    """All hosts have granted a fresh record that was never appended, and its deadline passes."""
    monkeypatch.setattr(FixedMembership, "verify_coordinator", lambda _, signer, *__: signer == OLD_KEY)
    story = Story(layout)
    story.play_to(1.5)

    def alter(peer, message):
        if not (isinstance(message, m.Hello) and message.granted and message.granted.interval == 2):
            return message
        claim = replace(message.granted, is_appended=peer.number == liar)
        return replace(message, granted=sign_claim(claim, OLD_KEY, FixedMembership(None, OLD_KEY)))

    story.alter = alter
    once_at(story.cluster, "before appending", 2, lambda: story.stop([LEADER], until=3.2))
    story.assert_one_chain_that_clears()
    assert story.ledger.records[2].reason == "deadline"
