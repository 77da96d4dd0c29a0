"""What real hosts put into a pass, worked out from every message that they sent."""

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus.certificate import TREE_CANARIES, canaries
from hushgrid.fleet.names import Peer
from hushgrid.market.units import MAX_AGENT_KW, UNITS_PER_KW
from hushgrid.protocol import messages as m
from hushgrid_testbed.simulator.stores import FixedAuditorKeys, FixedMembership
from hushgrid_testbed.transcripts.cells import graph_of
from hushgrid_testbed.transcripts.decoding import decode_pass
from hushgrid_testbed.transcripts.thinning import kept_columns
from tests.protocol.device.support import HOST, LEADER, Stopped


def test_every_probe_and_the_first_canary_carry_a_seal_that_only_the_auditors_key_gives() -> None:
    host = Stopped(m.Commit)
    announce, copy = host.all(m.Announce)
    assert copy == announce
    entries = [entry for entry in host.entries if entry.pass_id == announce.pass_id]
    transcript = decode_pass(host.fleet, entries, FixedAuditorKeys().seal_key)
    agents, seals = transcript.inputs.agent, transcript.seals.values
    bids = host.cluster.bids_of(0).responses(agents, np.array(announce.probes), host.fleet.limits)
    bare = np.hstack([bids, np.zeros_like(bids[:, :1]), canaries(announce.pass_id, agents, TREE_CANARIES)])
    bare = np.column_stack([bare, np.zeros_like(agents)])  # in the checksum's place
    assert len(agents) == host.fleet.agents
    assert np.array_equal(
        transcript.inputs.values[:, :-1], bare[:, kept_columns(bare.shape[1])[:-1]]
    )  # once they are taken off
    assert not seals[:, -2:].any()
    assert len(np.unique(seals[:, :-2])) == seals[:, :-2].size
    assert np.median(np.abs(seals[:, :-2]), axis=0).min() > MAX_AGENT_KW * UNITS_PER_KW


def test_a_host_with_no_seal_key_sends_its_neighbours_nothing(monkeypatch: pytest.MonkeyPatch) -> None:
    seal_key = FixedMembership.seal_key.fget
    monkeypatch.setattr(FixedMembership, "seal_key", property(lambda of: seal_key(of) if of.number else None))
    host = Stopped(m.Commit)
    assert {refusal.reason for refusal in host.all(m.Refusal)} == {"no_seal_key"}
    assert not any(e.node == HOST and e.sent and isinstance(e.message, m.Shares) for e in host.entries)
    assert set(host.cluster.ledger.records[0].left_out) == set(host.wiring.agents)


@pytest.mark.parametrize(
    "change",
    [
        {"interval": 1},
        {"number": 2},
        {"pass_id": 1},
        {"version": 2},
        {"probes": [1.0, 3.0]},
        {"fanout": 4},
        {"token": b"another"},
        {"outlook": b"another"},
        {"reader": 1},
        {"off_roster": [2]},
        {"backups": False},
        {"cell_version": 2},
        {"crashed": b"\x01"},
    ],
    ids=lambda change: next(iter(change)),
)
def test_seals_are_bound_to_all_that_cells_share_and_edges_to_everything(change: dict[str, object]) -> None:
    announce = m.Announce(0, 1, 0, 1, 0.0, [1], backups=True, probes=[1.0, 2.0], fanout=0, silence_s=1.0)
    changed, is_the_cells_own = (
        replace(announce, **change),
        {*change} < {"off_roster", "backups", "cell_version", "crashed"},
    )
    assert changed.cell_digest != announce.cell_digest
    assert (changed.digest == announce.digest) == is_the_cells_own


@pytest.mark.parametrize("shown_another_ladder", [False, True])
def test_an_edge_counts_only_if_both_ends_were_shown_the_same_ladder(shown_another_ladder: bool) -> None:
    def shift_the_ladder(sender: Peer, message: m.Message) -> m.Message:
        if shown_another_ladder and sender == LEADER and isinstance(message, m.Announce):
            return replace(message, probes=message.probes[1:])
        return message

    host = Stopped(m.Present, shift_the_ladder)
    presents = {}

    def all_are_present() -> bool:
        presents.update((e.node, e.message) for e in host.entries if e.sent and type(e.message) is m.Present)
        return len(presents) == host.fleet.hosts

    host.play_until(all_are_present)
    graph = graph_of(host.fleet, ())
    heard = np.empty(len(graph), np.bool_)
    for node, present in presents.items():
        heard[graph.into_host.of(node.number)] = m.view(present.heard, np.bool_)
    crossing = (host.fleet.host[graph.src] == HOST.number) != (host.fleet.host[graph.dst] == HOST.number)
    assert np.array_equal(~heard, crossing & shown_another_ladder)


def test_a_host_sits_out_a_pass_whose_directory_lists_another_key_than_it_now_seals_with(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """N6: its seals would not come off, and it would be accused of spoiling the total."""
    since = property(lambda of: of.fleet.version + (of.number == HOST.number))
    monkeypatch.setattr(FixedMembership, "seal_key_since", since, raising=False)
    host = Stopped(m.Commit)
    assert {refusal.reason for refusal in host.all(m.Refusal)} == {"no_seal_key"}
    assert not any(e.node == HOST and e.sent and isinstance(e.message, m.Shares) for e in host.entries)
