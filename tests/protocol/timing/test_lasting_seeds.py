"""An edge's seed is sent once, and both ends then work out each next one. Intervals last a minute."""

from collections import Counter, defaultdict

import msgspec
import pytest
from msgspec.structs import replace

from hushgrid.consensus import masks
from hushgrid.fleet.names import Peer
from hushgrid.fleet.wiring import host_edges
from hushgrid.protocol import messages as m
from hushgrid.protocol.cell import lasting_seeds
from hushgrid.protocol.device import seeds
from tests.protocol.simulated.support import leader_of
from tests.protocol.street import A_HOME, ALL_IN, LEADER, Street
from tests.protocol.support import once_at, play_until

HOME = Peer("host", A_HOME)
SECOND_GATE_S = 63.0
PREPARED_AT_S = SECOND_GATE_S - 15


class Watched(Street):
    def __init__(self, form="tree", intervals=2, **terms):
        super().__init__(form, intervals=intervals, **terms)
        self.sent = defaultdict(list)
        """By interval and kind: the sender, the receiver and the message."""
        for role in ("coordinator", "concentrator"):
            self._watch(role, None)
        for host in range(self.fleet.hosts):
            self._watch(host, host)

    def _watch(self, senders, sender):
        def note(receiver, message):
            self.sent[self.cluster.interval, type(message)].append((sender, receiver.number, message))
            return message

        self.alter_by_receiver(senders, m.Prepare | m.Seed | m.Ready | m.Begin, note)

    def seeded(self, interval: int) -> set[tuple[int, int]]:
        return {(src, dst) for src, dst, _ in self.sent[interval, m.Seed]}

    def counted(self, interval: int) -> set[tuple[int, int]]:
        roles = {host: begin.role for _, host, begin in self.sent[interval, m.Begin]}
        return {(host, dst) for host, role in roles.items() for dst in self.in_the_fleet(host, role.out)}

    def edges_of(self, *hosts: int) -> set[tuple[int, int]]:
        return {ends for ends in host_edges(self.fleet).ends() if {*ends} & {*hosts}}


@pytest.mark.parametrize("form", ["tree", "cells"])
def test_a_steady_interval_has_one_prepare_and_one_ready_for_each_host_and_no_seed(form):
    street = Watched(form, intervals=3)
    assert street.outcomes == [ALL_IN] * 3
    for interval in (1, 2):
        assert not street.seeded(interval) and street.counted(interval) == street.seeded(0)
        assert (
            len(street.sent[interval, m.Prepare]) == len(street.sent[interval, m.Ready]) == street.fleet.hosts
        )


def test_only_the_edges_of_a_host_that_has_restarted_get_new_seeds():
    street = Watched()
    play_until(street.cluster, 20)
    street.cluster.kill(HOME, down_s=5)
    assert street.outcomes == [ALL_IN] * 2
    assert street.seeded(1) == street.edges_of(A_HOME) and street.counted(1) == street.counted(0)


@pytest.mark.parametrize("at_s", [PREPARED_AT_S - 1, PREPARED_AT_S + 1])
def test_one_that_restarts_while_its_cell_prepares_takes_part_and_then_has_all_its_edges_again(at_s):
    street = Watched(intervals=3)
    play_until(street.cluster, at_s)
    street.cluster.kill(HOME, down_s=3)
    assert street.outcomes == [ALL_IN] * 3
    assert street.counted(2) == street.counted(0)


def test_an_edge_whose_ends_differ_does_not_count_and_gets_a_new_seed():
    street = Watched(intervals=3)
    street.alter_by_receiver(
        LEADER,
        m.Prepare,
        lambda to, said: replace(said, follows=1) if to == HOME and street.cluster.interval == 1 else said,
    )
    assert street.outcomes == [ALL_IN] * 3
    lost = street.counted(0) - street.counted(1)
    assert lost == {ends for ends in street.edges_of(A_HOME) if ends[0] == A_HOME}
    assert lost <= street.seeded(2) <= street.edges_of(A_HOME) and street.counted(2) == street.counted(0)


def test_a_liars_edges_get_new_seeds_since_the_cell_may_have_been_shown_them():
    street = Watched()

    def spoiled(said):
        if street.cluster.interval == 0 and isinstance(said, m.Branch):
            return replace(said, row=bytes(len(said.row)))
        if street.cluster.interval == 0 and said.row:
            return replace(said, row=bytes(len(said.row)))
        return said

    street.alter(A_HOME, m.HandIn | m.Branch, spoiled)
    assert street.outcomes == [("fresh", {A_HOME}), ALL_IN]
    assert street.seeded(1) >= street.edges_of(A_HOME)


def test_hosts_take_turns_to_draw_new_seeds(monkeypatch):
    monkeypatch.setattr(lasting_seeds, "MOST_RENEWALS", 3)
    street = Watched(intervals=4)
    assert street.outcomes == [ALL_IN] * 4
    later = [street.seeded(interval) for interval in (1, 2, 3)]
    assert set().union(*later) == street.seeded(0) and all(each < street.seeded(0) for each in later)


class PrepareOfTheLastRelease(m.InPass, frozen=True, tag="Prepare"):
    preparation: int
    version: int
    stepped_over: list[int]
    asked_at: float
    lacking: list[int] = []  # noqa: RUF012


def test_hosts_of_the_last_release_are_sent_only_what_they_can_read_and_keep_all_their_edges():
    street, old = Watched(), {*range(5, 12)}
    street.alter(old, m.Hello, lambda said: replace(said, keeps_seeds=False))
    assert street.outcomes == [ALL_IN] * 2
    assert street.seeded(1) == street.edges_of(*old) and street.counted(1) == street.counted(0)
    frames = [m.encode(prepare) for _, host, prepare in street.sent[1, m.Prepare] if host in old]
    read = [msgspec.msgpack.decode(each, type=tuple[int, PrepareOfTheLastRelease]) for each in frames]
    assert len(read) >= len(old)


def test_no_mask_is_used_twice_across_restarts_and_leaders(monkeypatch):
    street, used, edge_mask = Street(intervals=4, coordinators=2), Counter(), masks.edge_mask
    monkeypatch.setattr(masks, "edge_mask", lambda *terms: used.update([terms[1]]) or edge_mask(*terms))
    cluster = street.cluster
    play_until(cluster, PREPARED_AT_S + 1)
    cluster.kill(HOME, down_s=3)
    leader = leader_of(cluster)
    once_at(cluster, "sending HandIn", 2, lambda: cluster.kill(leader, down_s=20))
    assert street.outcomes == [ALL_IN] * 4
    assert len(used) > 4 * len(host_edges(street.fleet).src) and max(used.values()) == 2  # once at each end


@pytest.mark.parametrize("has_a_ratchet", [True, False])
def test_a_thief_of_all_the_hosts_seeds_finds_none_of_an_earlier_interval(has_a_ratchet, monkeypatch):
    if not has_a_ratchet:
        monkeypatch.setattr(seeds, "next_seed", lambda seed, _: seed)
    street = Watched()
    play_until(street.cluster, PREPARED_AT_S + 1)
    held = [
        exchange.prepared()
        for host in range(street.fleet.hosts)
        for exchange in street.device(host)._passes._exchanges[LEADER]
    ]
    stolen = {edge.seed for each in held for edge in (*each.sent.values(), *each.heard.values())}
    earlier = {message.seed for *_, message in street.sent[0, m.Seed]}
    assert len(stolen) == len(earlier) > 0 and stolen.isdisjoint(earlier) == has_a_ratchet


def test_nor_does_a_host_keep_the_seeds_of_a_leader_that_is_gone():
    street = Street(intervals=4, coordinators=2)
    play_until(street.cluster, 20)
    street.cluster.kill(first := leader_of(street.cluster), down_s=1000)
    assert first in street.device(A_HOME)._passes._exchanges
    assert street.outcomes == [ALL_IN] * 4
    assert [*street.device(A_HOME)._passes._exchanges] == [leader_of(street.cluster)]
