"""A host's part in one pass's inspection: see `consensus.inspection`."""

import hashlib

import numpy as np
from msgspec.structs import replace

from hushgrid.consensus.inspection import encrypted_input
from hushgrid.consensus.proof import (
    KEY_BYTES,
    Challenge,
    Prover,
    Shared,
    commitment_to,
    digest_of,
    hash_of,
    provers,
    rating_of,
)
from hushgrid.consensus.recovery import Fact
from hushgrid.consensus.seals import Seals
from hushgrid.consensus.secret_rounds import SecretRounds
from hushgrid.market.units import Flags, Index, Ints
from hushgrid.protocol import messages as m
from hushgrid.protocol.device.open_phase import OpenPhase
from hushgrid.protocol.device.own_ratio import Setting
from hushgrid.protocol.messages import pack, view
from hushgrid.system.errors import Rejected


class Proofs:
    def __init__(self, setting: Setting, secret_rounds: SecretRounds) -> None:
        wiring = setting.wiring
        self._setting = setting
        self._secret_rounds = secret_rounds
        self._secret = setting.context.entropy(KEY_BYTES)
        self._proves = provers(setting.fleet)
        self.is_prover = bool(self._proves[wiring.agents].any())
        drawn = hashlib.shake_128(b"inputs" + self._secret).digest(KEY_BYTES * len(wiring.agents))
        self._own_keys = np.frombuffer(drawn, np.uint8).reshape(-1, KEY_BYTES)
        """By agent: to its masked input, its commitment to that, and its proof."""
        self._copies_keys = np.zeros((len(wiring.into), KEY_BYTES), np.uint8)
        self._links_keys: dict[int, bytes] = {}
        self._challenge_hash: bytes | None = None
        self._prover: Prover | None = None

    # With neighbours.

    def keys_for(self, host: int, edges: Index, is_secret: bool) -> bytes:
        """To go with these out-edges' secret messages, or with their copies."""
        if is_secret:
            return self._link_key(host)
        return self._own_keys[self._setting.wiring.out.local_index[edges]].tobytes()

    def hear(self, host: int, shares: m.Shares, edges: Index, has_copy: Flags) -> None:
        if shares.phase == "secret" and len(shares.keys) == KEY_BYTES:
            self._links_keys.setdefault(host, shares.keys)
        elif shares.phase == "masked_input" and len(shares.keys) == KEY_BYTES * len(edges):
            is_new = ~has_copy[edges]
            self._copies_keys[edges[is_new]] = view(shares.keys, np.uint8, len(edges), KEY_BYTES)[is_new]

    # With the leader.

    def commit(self, request: m.CommitmentRequest, phase: OpenPhase, seals: Seals) -> m.CommitmentReply:
        setting, wiring, probes = self._setting, self._setting.wiring, self._setting.columns.probes
        self._challenge_hash = request.challenge_hash
        self._into = np.flatnonzero(phase.counted_in & (self._proves[wiring.into.neighbour] | self.is_prover))
        self._out = np.flatnonzero(phase.counted_out & (self._proves[wiring.out.neighbour] | self.is_prover))
        rows = phase.masked_inputs[:, :probes]
        keys = [*map(bytes, self._own_keys)]
        inputs = memoryview(b"".join(map(encrypted_input, keys, *phase.own_inputs(request.key))))
        to_rows = b"".join(map(commitment_to, rows, keys))
        into, out = self._shared(False, self._into), self._shared(True, self._out)
        to_edges = b"".join(commitment_to(*each) for each in into + out)
        if not self.is_prover:
            return m.CommitmentReply(request.pass_id, inputs, to_rows, to_edges)
        seal = Shared.of_seal(seals, wiring.agent_numbers, probes, request.challenge_hash)
        self._prover = Prover(
            self._secret, rows[0], rating_of(setting.fleet, wiring.agents[0]), seal, into, out
        )
        return m.CommitmentReply(request.pass_id, inputs, to_rows, to_edges, self._prover.commitment)

    def prove(self, request: m.ProofRequest) -> m.ProofReply:
        if hash_of(request.seed) != self._challenge_hash:
            raise Rejected("other_challenge")
        challenge, prover = Challenge(request.seed, self._setting.announce.ladder), self._prover
        heard = [digest_of(each.answer(challenge)) for each in self._shared(False, self._into)]
        sent = [each.answer(challenge) for each in self._shared(True, self._out)]
        return m.ProofReply(
            pass_id=request.pass_id,
            heard=pack(np.array(heard, np.int64)),
            sent=pack(np.array(sent, np.int64)),
            seal=prover.seal.answer(challenge).tobytes() if prover else b"",
            opening=prover.prove(challenge).encrypted(bytes(self._own_keys[0])) if prover else b"",
        )

    def with_copies_keys(self, report: m.Report) -> m.Report:
        """Only those of inputs that have gone on with the mass, and never its own. The others are zeros.

        If the report comes late, their agents may have been evicted. The open sums then tell as much anyway.
        """
        holding = view(report.holding, np.bool_)[self._setting.wiring.into.local_index]
        has_gone_on = (view(report.heard, np.int16) >= 0) & ~holding
        keys = self._copies_keys * has_gone_on[:, None]
        return replace(report, keys=keys[view(report.masked_inputs, np.bool_)].tobytes())

    def with_keys(self, request: m.RecoveryRequest, reply: m.RecoveryReply) -> m.RecoveryReply:
        """Only for the rows that it gives."""
        given = (
            view(wanted, np.int32)[view(gives, np.bool_)]
            for wanted, gives in zip(request.wanted, reply.given, strict=True)
        )
        return replace(reply, keys=[memoryview(each) for each in map(self._keys_of, Fact, given)])

    def with_edges(self, request: m.RepairRequest, reply: m.RepairReply) -> m.RepairReply:
        """A prover that does without some edges shows them, so that its proof still holds."""
        if not (self._prover and view(reply.alive, np.bool_).all()):
            return reply
        lost = self._shared(False, self._into[~view(request.counted_in, np.bool_)[self._into]])
        lost += self._shared(True, self._out[~view(request.counted_out, np.bool_)[self._out]])
        rows = np.array([each.row for each in lost], np.int64)
        return replace(reply, given_up=rows.tobytes(), keys=b"".join(each.key for each in lost))

    def _link_key(self, host: int) -> bytes:
        return hash_of(b"link" + self._secret + host.to_bytes(4))

    def _keys_of(self, fact: Fact, about: Index) -> bytes:
        if fact.secret:
            return b"".join(each.key for each in self._shared(fact.at_sender, about))
        if not fact.keyed:
            return b""
        return (self._own_keys if fact.by_agent else self._copies_keys)[about].tobytes()

    def _shared(self, at_sender: bool, edges: Index | Ints) -> list[Shared]:
        setting, secret = self._setting, self._secret_rounds
        side, rows = (
            (setting.wiring.out, secret.sent) if at_sender else (setting.wiring.into, secret.heard.total)
        )
        keys = [
            self._link_key(host) if at_sender else self._links_keys.get(host, b"")
            for host in setting.fleet.host[side.neighbour[edges]].tolist()
        ]
        return [
            Shared.of_edge(key, row[: setting.columns.probes], self._challenge_hash or b"")
            for key, row in zip(keys, rows[edges], strict=True)
        ]
