"""A real host of one home, stopped in mid-pass, is asked for things that would strip its cover."""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus.masks import ends_of
from hushgrid.consensus.plan import Role
from hushgrid.fleet.graph import to_bitmap
from hushgrid.protocol import messages as m
from hushgrid.system.errors import Rejected
from hushgrid_testbed.simulator.stores import FixedMembership
from tests.protocol.device.support import HOST, LEADER, Stopped, Withhold

HOMES = 6
GENERATORS = {6, 7}


def invited(homes=HOMES):
    """Returns the host and its `Begin`, which it has yet to hear. The test speaks for its cell."""
    withhold = Withhold(m.Begin, m.Ask, m.Out)
    host = Stopped(m.Ready, withhold, homes=homes)
    host.play_until(lambda: withhold.messages)
    host.cluster.network.processes[LEADER].pause(100.0)
    begin = withhold.messages[0]
    return host, replace(begin, role=Role(begin.role.out, begin.role.into))


def joined():
    host, begin = invited()
    assert host.answer_to(begin, m.HandIn).bid
    return host, begin


def asked(host, begin, **what):
    return host.answer_to(m.Ask(begin.plan, 1000, **what), m.HandIn, m.Refusal)


def test_nothing_is_handed_in_before_the_bid_is_on_disk():
    host, begin = invited()
    host.cluster.network.processes[HOST]._worker_free_at = host.cluster.network.now + 2
    host.tell(begin)
    host.play_for(1)
    assert asked(host, begin, bid=True, row=True, branches=[0], evidence=True) == m.HandIn(begin.plan, 1)
    assert ("bids", 0) not in host.cluster.disks[HOST].synced
    host.play_until(lambda: len(host.all(m.HandIn)) > 1)
    assert ("bids", 0) in host.cluster.disks[HOST].synced


@pytest.mark.parametrize("first", ["keys", "seeds"])
def test_a_home_never_shows_its_last_edge_with_another_home(first):
    host, begin = joined()
    *others, last = sorted({*begin.role.out, *begin.role.into} - GENERATORS)
    assert not getattr(asked(host, begin, **{first: [*others, last]}), first)
    shown = getattr(asked(host, begin, **{first: others}), first)
    assert {end for edge in shown for end in ends_of(edge)} == {0, *others}
    answer = asked(host, begin, keys=[last], seeds=[last])
    assert (answer.keys, answer.seeds) == ({}, {})


@pytest.mark.parametrize("homes_kept", [0, 1])
def test_a_home_needs_two_edges_with_homes_whatever_the_plan_says(homes_kept):
    host, begin = invited()
    out = sorted({*begin.role.out} - GENERATORS)[:homes_kept] + sorted(GENERATORS & {*begin.role.out})
    begin = replace(begin, role=Role(out, sorted(GENERATORS & {*begin.role.into})))
    assert isinstance(host.answer_to(begin, m.HandIn, m.Refusal), m.Refusal)
    assert isinstance(asked(host, begin, row=True), m.Refusal)


@pytest.mark.parametrize(("is_alone", "answer"), [(False, m.HandIn), (True, m.Refusal)])
def test_so_does_one_whose_hosts_other_home_the_cell_leaves_out(is_alone, answer):
    host, begin = invited(homes=14)
    begin = replace(begin, role=Role(), without=to_bitmap(np.array([False, is_alone])))
    assert isinstance(host.answer_to(begin, m.HandIn, m.Refusal), answer)


@pytest.mark.parametrize("role", [Role(out=[99]), Role(into=[0]), Role(parent=1), Role(children={1: []})])
def test_a_role_with_an_edge_that_it_does_not_hold_is_refused(role):
    host, begin = invited()
    with pytest.raises(Rejected, match="impossible_role"):
        host.tell(replace(begin, role=role))
    assert isinstance(asked(host, begin, row=True), m.Refusal)


def test_it_gives_one_row_for_each_plan_even_after_a_restart():
    """Two rows that differed by some edges would give those edges' masks away."""
    host, begin = joined()
    row, fewer = (
        asked(host, begin, row=True).row,
        replace(begin, role=Role(begin.role.out[1:], begin.role.into)),
    )
    host.tell(fewer)
    host.play_for(1)
    assert asked(host, begin, row=True).row == row is not None
    host.restart()
    assert host.answer_to(fewer, m.HandIn, m.Refusal).reason == "not_prepared"


@pytest.mark.parametrize("start", [invited, joined])
def test_a_host_that_is_told_it_is_out_gives_no_row(start):
    host, begin = start()
    host.tell(m.Out(begin.plan))
    host.tell(begin)
    host.play_for(1)
    assert asked(host, begin, row=True) == m.Refusal(begin.plan, "left_the_pass")


@pytest.mark.parametrize("restarted", [False, True])
def test_a_second_token_or_a_second_pass_of_the_same_name_is_refused(restarted):
    host = Stopped(m.HandIn)
    host.cluster.network.processes[LEADER].pause(100.0)
    host.play_until(lambda: any(each.bid for each in host.all(m.HandIn)))
    begin, honest = host.all(m.Begin)[0], host.next_announcement()
    if restarted:
        host.restart()
    assert host.answer_to_a_pass(replace(honest, token=b"another")) == "second_token"
    assert host.answer_to_a_pass(replace(honest, pass_id=begin.announce.pass_id)) == "replayed_announcement"
    assert host.answer_to_a_pass(honest) == "joined"


def test_also_after_a_host_has_forgotten_its_passes_as_when_a_revoked_record_is_rolled_back():
    host, _ = joined()
    host.cluster.network.processes[HOST].node.node.device._joined.clear()
    assert host.answer_to_a_pass(host.next_announcement(token=b"another")) == "journal_failed"


def test_a_pass_of_an_interval_that_has_its_record_is_refused():
    host = Stopped(m.Begin, homes=HOMES)
    host.play_until(lambda: any(acted.next_interval for acted in host.all(m.Acted)))
    assert host.answer_to_a_pass(host.announces[0]) == "replayed_announcement"


@pytest.mark.parametrize(("name", "value"), [("seal_key", None), ("seal_key_since", 2)])
def test_a_host_without_the_seal_key_of_the_directory_hands_in_nothing(monkeypatch, name, value):
    host, begin = invited()
    monkeypatch.setattr(FixedMembership, name, property(lambda _: value), raising=False)
    assert host.answer_to(begin, m.HandIn, m.Branch, m.Refusal) == m.Refusal(begin.plan, "no_seal_key")


def test_a_flood_of_early_messages_crowds_out_no_neighbours_seed():
    host, _ = invited()
    node = host.cluster.network.processes[HOST].node
    flooder, *honest = host.wiring.into
    for neighbour in honest:
        node.receive_untouched(HOST._replace(number=neighbour), m.Seed(7, bytes(32)))
    for number in range(8, 1000):
        node.receive_untouched(HOST._replace(number=flooder), m.Seed(number, bytes(32)))
    assert len(node.node.device._passes._early) <= len(host.wiring.into) + len(host.all(m.Branch))
    for _ in range(2):
        host.tell(m.Prepare(7, host.fleet.version, [], 0.0))
    assert host.all(m.Ready)[-1].heard.keys() == {*honest}
