"""What an altered concentrator says of hosts, or to them, must not fork the ledger (N451, N510 to N514)."""

import dataclasses
import math
from itertools import product

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus.certificate import Columns
from hushgrid.consensus.checksum import checksums
from hushgrid.fleet import fleet as fleets
from hushgrid.market.units import UNITS_PER_KW
from hushgrid.protocol import messages as m
from hushgrid.protocol.signing import sign_claim, sign_record, sign_request
from hushgrid_testbed.simulator.stores import FixedMembership
from tests.findings.simulated import LEADER, health, once_at
from tests.protocol.simulated import test_lost_records
from tests.protocol.simulated.test_lost_records import INTERVALS, OLD_KEY, PERIOD_S, Story, gate_s
from tests.protocol.simulated.test_two_stores import TwoStores

old_key = test_lost_records.old_key
in_any_sample = pytest.mark.parametrize("sample_size", [256, 8], ids=["every host", "a few"], indirect=True)


@pytest.fixture
def sample_size(request, monkeypatch):
    monkeypatch.setattr(fleets, "SAMPLE_SIZE", request.param)


def lie_about_cells(story, lie):
    """Both concentrators do. Their cells have 15 of the 18 agents."""

    def alter(_, said):
        if not isinstance(said, m.CellStates):
            return said
        return replace(said, cells={cell: lie(cell, state) for cell, state in said.cells.items()})

    story.alter = alter


def with_witnesses(state, **fields):
    return replace(state, witnesses=replace(state.witnesses, **fields)) if state.witnesses else state


def all_vouch(cell, state):
    agents = 6 + cell
    counts = {"nothing_newer": agents, "have_run_since": agents, "empty": 0, "ahead": 0, "missing_hosts": 0}
    return replace(with_witnesses(state, **counts, missing=[]), lost_records=[], has_heard_enough=True)


def records_of(story, interval):
    return {each.hash for each in story.ledger.confirmed if each.interval == interval}


# Grants.


@in_any_sample
def test_n451_stale_records_go_on_by_signed_grants_and_answers(sample_size):
    story = Story("concentrators")
    story.play_to(1.5)
    story.stop(story.auditors)
    story.restart_the_leader()
    story.play_to(3.95)
    assert [record.reason for record in story.ledger.records[2:]] == ["no_auditor"] * 2


@in_any_sample
def test_n451_grants_of_an_earlier_record_do_not_count_again(sample_size):
    story, kept = Story("concentrators"), {}

    def alter(peer, said):
        if isinstance(said, m.Polled):
            kept[peer] = kept[peer] if story.cluster.interval > 1 else said.cells
            return replace(said, cells=kept[peer])
        return said

    story.alter = alter
    story.play_to(0.5)
    story.stop(story.auditors)
    story.play_to(3.95)
    assert len(story.ledger.records) == 2


def holding_a_claim(story, leader_is_back_at=3.3):
    """Hosts grant record 2 while the auditor is away. It is appended, and lost before any host has it."""
    story.play_to(1.5)
    story.stop(story.auditors, until=3.1)
    once_at(story.cluster, "after appending", 3, lambda: story.stop([LEADER], until=leader_is_back_at))
    story.play_to(3.2)
    del story.ledger.records[2:]


@pytest.mark.parametrize("trick", ["another record", "another interval"])
def test_n451_it_cannot_make_hosts_forget_a_grant(trick):
    story, asked = Story("concentrators"), []
    story.alter = lambda _, said: (isinstance(said, m.AskGrant) and asked.append(said)) or said
    holding_a_claim(story)
    request = asked[-1]
    changed = {"record": b"none"} if trick == "another record" else {"interval": 3}
    forged = replace(request, claim=replace(request.claim, **changed))
    story.alter = lambda _, said: said
    for concentrator in story.cluster.concentrators:
        story.cluster.network.processes[concentrator].send(story.hosts[1:], forged)
    story.stop(story.hosts[:1], until=4.5)
    story.assert_one_chain_that_clears()


def test_n451_nor_make_a_grant_lapse_for_a_leader_that_has_not_seen_it():
    """That leader took over before the claim was made, and the concentrator repeats its summons."""
    story, asked = Story("concentrators"), []
    story.alter = lambda _, said: (isinstance(said, m.AskGrant) and asked.append(said)) or said
    holding_a_claim(story, leader_is_back_at=5)
    keys, other = FixedMembership(None, 0), replace(asked[-1].claim, term=1, record=story.forgery().body)
    request = sign_request(m.AskGrant(sign_claim(other, 0, keys), 1, None), keys)
    answers = []
    story.alter = lambda _, said: (isinstance(said, m.Grant) and answers.append(said.is_given)) or said
    concentrator = story.cluster.network.processes[story.cluster.concentrators[0]]
    for at, message in [(3.7, m.Summon(2, 0, spell=1)), (3.8, request)]:
        story.play_to(at)
        concentrator.send(story.hosts[1:], message)
    story.play_to(3.9)
    assert answers and not any(answers)


def test_n451_nor_play_an_earlier_claim_of_the_same_leader_again():
    """Its commits are kept from the hosts, so they would still grant that interval."""
    story, asked = Story("concentrators"), {}

    def alter(peer, said):
        if peer.role == "concentrator" and isinstance(said, m.AskGrant):
            asked[said.claim.interval] = said
        return without_commits(peer, said)

    story.play_to(1.5)
    story.alter = alter
    story.play_to(3.9)
    answers = []
    story.alter = lambda _, said: (isinstance(said, m.Grant) and answers.append(said.is_given)) or said
    story.cluster.network.processes[story.cluster.concentrators[0]].send(story.hosts[1:], asked[2])
    story.play_to(3.91)
    assert asked.keys() == {2, 3}
    assert answers and not any(answers)


def without_commits(peer, said):
    return replace(said, records=[]) if peer.role == "concentrator" and isinstance(said, m.Commit) else said


def test_n621_nor_make_a_later_grant_lapse_for_a_leader_that_has_not_seen_it():
    """The second leader is kept waiting at record 2 until hosts have granted the first its record 3."""
    story, summonses, held_back = TwoStores("concentrators"), {}, []

    def alter(peer, said):
        if isinstance(said, m.Summon) and said.spell is not None:
            summonses[said.spell] = said
        if peer == story.second and isinstance(said, m.PollHosts) and story.cluster.network.now < gate_s(4.5):
            held_back.append(said)
            return m.Ping()
        return without_commits(peer, said) if story.cluster.network.now > gate_s(1.6) else said

    story.alter = alter
    story.play_to(1.2)
    story.part(is_a_copy=True)
    story.play_to(1.6)
    story.stop(story.auditors)
    story.cut(story.second, story.hosts[:1])
    story.play_to(3.98)
    assert (len(story.ledger.records), len(story.other.records)) == (4, 2)
    story.stop([story.first])
    story.play_to(4.45)
    for concentrator in story.cluster.concentrators:
        again = summonses[held_back[-1].request.spell]
        story.cluster.network.processes[concentrator].send(story.hosts[1:], again)
    story.play_to(5.5)
    assert len(records_of(story, 2)) == 1


def test_n622_a_thiefs_claim_in_the_leaders_own_term_ends_with_its_key(old_key):
    story = Story()
    old_key(math.inf)
    story.play_to(1.5)
    claim = replace(
        story.cluster.audit_log.claims[-1], attempt=2**30, interval=2, record=story.forgery().body
    )
    request = m.AskGrant(sign_claim(claim, OLD_KEY, FixedMembership(None, OLD_KEY)), 1, None)
    story.cluster.network.processes[LEADER].send(story.hosts, request)
    story.play_to(1.6)
    old_key(1)
    story.stop(story.auditors)
    story.play_to(3.95)
    assert [record.reason for record in story.ledger.records[2:]] == ["no_auditor"] * 2


# The ledger's end.


@in_any_sample
def test_n510_it_cannot_vouch_for_hosts_that_hold_lost_records(sample_size):
    story = Story("concentrators")
    story.play_to(1.5)
    story.stop(story.hosts[:1], until=3.6)
    story.play_to(3.55)
    lie_about_cells(story, all_vouch)
    story.put_back(2, auditor_too=True)
    story.play_to(5.4)
    assert len(records_of(story, 2)) == 1
    assert "signatures bear out fewer" in story.problem
    story.alter = lambda _, said: said
    story.assert_one_chain_that_clears()


@pytest.mark.parametrize("hidden", ["the list", "every copy"])
def test_n510_nor_keep_back_the_claim_that_they_have_granted(hidden):
    story = Story("concentrators")
    holding_a_claim(story)
    story.stop(story.hosts[:1], until=5)
    fields = {"granted": []} | ({"sampled_claims": {}} if hidden == "every copy" else {})
    lie_about_cells(story, lambda _, state: with_witnesses(state, **fields))
    story.play_to(4.9)
    story.alter = lambda _, said: said
    story.assert_one_chain_that_clears()


@pytest.mark.parametrize("signature", [None, "false"])
def test_n510_a_host_with_most_of_the_agents_that_signs_badly_holds_up_nobody(signature):
    story = Story("concentrators", host=[0, 0, 0, *range(1, 15), *[15] * 20])
    story.play_to(2.5)

    def alter(peer, said):
        if peer == story.hosts[15] and isinstance(said, m.Hello | m.Grant) and said.signed:
            return replace(said, signed=signature and replace(said.signed, signature=b"false"))
        return said

    story.alter = alter
    story.restart_the_leader()
    story.assert_one_chain_that_clears()
    assert [record.status for record in story.ledger.records] == ["fresh"] * INTERVALS


def test_n620_no_host_can_make_its_concentrators_report_too_large_to_send():
    """A host of 150 homes may send more in one frame than a concentrator may."""
    story, sizes = Story("concentrators"), []
    story.play_to(2.5)
    rubbish = m.Claim(1, 1, 3, b"", bytes(2 * m.HELLO_RECORDS_BYTES))

    def alter(peer, said):
        if isinstance(said, m.CellStates):
            sizes.append(len(msgspec.msgpack.encode(said)))
        is_its_hello = peer == story.hosts[15] and isinstance(said, m.Hello)
        return replace(said, granted=rubbish) if is_its_hello else said

    story.alter = alter
    story.restart_the_leader()
    story.play_to(3.9)
    assert [record.status for record in story.ledger.records] == ["fresh"] * 4
    assert max(sizes) < len(rubbish.took_part)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N510: the hosts that know are not sampled")
@pytest.mark.parametrize("sample_size", [8], indirect=True)
def test_n510_nor_for_the_few_hosts_outside_the_sample_that_alone_hold_a_record(sample_size):
    story = Story("concentrators")
    few = [host for host in story.hosts[1:] if host.number not in story.cluster.setup.fleet.sample][:2]
    story.play_to(1.5)
    others = [host for host in story.hosts if host not in few]
    story.cluster.network.cut([*product([LEADER, *story.cluster.concentrators], others)], 1.5 * PERIOD_S)
    story.play_to(2.95)
    story.stop([LEADER], until=3.1)
    story.play_to(3.05)
    del story.ledger.records[2:]
    story.stop(story.auditors, until=4.5)
    lie_about_cells(story, all_vouch)
    story.play_to(4.4)
    assert len(records_of(story, 2)) == 1


@pytest.mark.parametrize("forgery", ["unsigned", "by a replaced key", "no record"])
def test_n511_it_cannot_make_up_a_lost_record(forgery, old_key):
    story = Story("concentrators")
    story.play_to(2.9)
    signed = sign_record(story.forgery(), OLD_KEY, FixedMembership(None, OLD_KEY))
    changed = {"unsigned": {"signature": b""}, "no record": {"body": b"none"}}.get(forgery, {})
    shown = [m.ShownRecord(3, replace(signed, **changed), hosts=8, agents=18)]
    lie_about_cells(story, lambda _, state: replace(state, lost_records=shown) if state.witnesses else state)
    story.stop([LEADER], until=3.05)
    story.assert_one_chain_that_clears()


def test_n512_nor_the_chain_that_leads_back_to_a_record_which_was_given_up():
    """Host 1 has most of the agents, and still holds that record."""
    story = Story("concentrators", host=[0, 0, 0, *[1] * 20, *range(2, 16)])
    others = story.hosts[:1] + story.hosts[2:]
    story.play_to(2.5)
    given_up = story.ledger.records[1]
    story.stop(story.hosts[1:2], until=4.6)
    story.wipe(others)
    story.put_back(1)
    story.play_to(3.2)
    story.override(1, "meant")
    story.play_to(4.7)
    acted_on = list(story.ledger.records)
    link = m.Traced([replace(acted_on[-2], prev_hash=given_up.hash).header])
    lie_about_cells(story, lambda _, at: replace(at, reply=link) if isinstance(at.reply, m.Traced) else at)
    story.stop(others, until=5.8)
    story.put_back(1)
    story.play_to(7.5)
    assert story.ledger.records[: len(acted_on)] == acted_on


# Other fields.


_ITS_OWN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="N513: hosts do not sign their acts")


@pytest.mark.parametrize(
    ("host", "is_nonsense"), [(0, False), (0, True), pytest.param(5, False, marks=_ITS_OWN)]
)
def test_n513_it_cannot_say_that_agents_have_acted(host, is_nonsense):
    """Host 0 is in the leader's own cell."""
    story = Story("concentrators")
    agents = story.cluster.setup.fleet.agents_of(host)
    extra = b"\x00\x00\x00\x80\x01" if is_nonsense else agents.tobytes()

    def lie(_, state):
        health = state.health and replace(state.health, acted=state.health.acted + extra)
        return replace(state, health=health)

    lie_about_cells(story, lie)
    once_at(story.cluster, "before appending", 1, lambda: story.stop([story.hosts[host]]))
    story.play_to(2.95)
    assert story.ledger.records[2].not_acted.tolist() == agents.tolist()


@pytest.fixture(scope="module")
def after_a_false_total():
    """Each cell's is 2 kW too high at every price."""
    story = Story("concentrators")

    def lie(_, state):
        if not (isinstance(state.reply, m.Summed) and isinstance(result := state.reply.result, m.CellTotal)):
            return state
        total = np.frombuffer(result.total, np.int64).copy()
        total[: len(total) - Columns.of(0, 0, 1).open] += 2 * UNITS_PER_KW
        total[-2] = checksums(total[:-2])
        return replace(state, reply=replace(state.reply, result=replace(result, total=total.tobytes())))

    lie_about_cells(story, lie)
    story.play_to(0.9)
    return story


def test_n514_a_false_total_is_not_committed(after_a_false_total):
    (record,) = after_a_false_total.ledger.records
    assert (record.status, record.reason, record.price) == ("stale", "no_certificate", None)
    assert all(each.stale_for.all() for each in after_a_false_total.cluster.setpoints(0))


def test_n514_and_no_host_is_blamed_for_it(after_a_false_total):
    assert "false_receipt" not in {each.complaint for each in health(after_a_false_total.cluster).hosts}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="N514: nothing says whose total was false")
def test_n514_the_leader_names_a_concentrator_or_gives_one_up(after_a_false_total):
    seen = health(after_a_false_total.cluster)
    assert "concentrator" in str(seen.problem) or not all(seen.concentrators.values())


def test_the_sample_is_small_is_spread_over_the_hosts_and_hardly_changes_with_an_enrolment():
    fleet = Story().cluster.setup.fleet

    def of(agents, hosts):
        host, active = (np.arange(agents) % hosts).astype(np.int32), np.ones(agents, np.bool_)
        return dataclasses.replace(fleet, hosts=hosts, host=host, active=active).sample

    large, larger = of(400_000, 400_000), of(404_000, 404_000)
    assert 200 < len(large) < 320 and len(large.keys() ^ larger.keys()) < 20
    assert len(of(400_000, 4096)) > 200
    assert of(1000, 200) == dict.fromkeys(range(200), 5)
