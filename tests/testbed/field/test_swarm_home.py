"""What one of the swarm's homes answers in C, against the product's own code."""

import math
import time
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.consensus.masks import SecretEdge, edge_number, hash_of, next_seed
from hushgrid.consensus.members import members_of, seal_of
from hushgrid.consensus.plan import Role
from hushgrid.consensus.salts import salt_of
from hushgrid.fleet.exchange import ExchangeKey
from hushgrid.fleet.graph import Edges
from hushgrid.market import bids
from hushgrid.market.traits import Traits
from hushgrid.proof import Row, commit
from hushgrid.protocol import messages as m
from hushgrid.protocol import pass_context
from hushgrid.protocol.device.frozen import Frozen
from hushgrid.protocol.receipts import codes_of
from hushgrid.protocol.signing import is_signed_branch
from hushgrid.transport.membership import SIGNATURE_CONTEXT
from hushgrid_testbed.cluster.roster import Enrolled
from hushgrid_testbed.emulated_proof import prove_openly
from hushgrid_testbed.faults.injection import Faults
from tests.fleet.support import Signer, cell_draft

pytestmark = pytest.mark.slow

HOME, CELL, PLAN, PREPARATION, LIFE = 9, -2, 2**62, 77, 5
LADDER = [-1024.0, *map(float, range(38)), 3000.0, 4096.0]
OUT, INTO = [0, 1], [1, 2, 3, 4]
DRAWN = [(HOME, 0, 0), (HOME, 1, 1), *((src, HOME, 1 + src) for src in [*INTO, 5])]


class Bench:
    """It has one home with no connection, so that each frame comes back as unsent."""

    def __init__(self, rating_kw: float = 100.0, first_kw: float = 7.25, portable: bool = False) -> None:

        from tools.swarm import views  # importing these builds the native module
        from tools.swarm.compiled import native
        from tools.swarm.journal import Acts
        from tools.swarm.keys import packed_keys

        self._native, self._sent, self.key = native, [], Ed25519PrivateKey.generate()
        hosts = np.arange(10, dtype=np.int32)
        directory = Signer([cell_draft(None, hosts, rating_kw=np.full(10, rating_kw))]).opened()
        auditor = SimpleNamespace(exchange_key=ExchangeKey(bytes(range(32))).public)
        self.fleet = fleet = directory.fleet
        self.bids = bids.Bids.from_rows([
            bids.Row(HOME, "ramp", first_kw, first_kw - 3, 4, 20),
            bids.Row(HOME, "step", 0, -1, 7, 7),
            bids.Row(HOME, "at the cap", 0, -2, 3000, 3000),
            bids.Row(2, "another's", 9, 0, 0, 30),
        ])  # fmt: skip
        self.announce = m.Announce(0, 1, 41, fleet.version, time.time(), LADDER, b"token")
        self.context = pass_context.of_a_plan(self.announce, fleet, PLAN)
        rows = views.BidRows(Frozen.of(0, self.bids, 10, None, 0), fleet)
        self.record = SimpleNamespace(
            interval=0, hash="ab" * 32, pass_id=41, status="fresh", gate_closed_at=time.time()
        )
        self.record.lists = SimpleNamespace(participants=[0, 3, HOME, 10])
        self.acts = Acts(self.record, 1)
        cell = views.CellView(
            fleet.version, 10, 60.0, hosts, np.ones(10, np.bool_), np.zeros(10, np.bool_),
            lambda *_: native.view_graph(views.GraphView(handle, 10, Edges(*np.transpose(DRAWN)))),
            lambda plan, _: native.view_plan(views.PlanView(plan, self.announce, fleet, rows)),
            lambda _: native.view_excerpt(views.ExcerptView(self.record, 100.0, self.acts)),
            lambda _, mass: 61.5 if mass == b"true" else math.nan,
        )  # fmt: skip
        rules = views.Rules(
            Mock(faults=Faults()), np.zeros(1, np.int32), lambda *event: self._sent.append(event)
        )
        self.seal_key = ExchangeKey(self.key).seal_key(auditor.exchange_key, HOME)
        native.keep_portable(portable)
        native.start(1, rules)
        native.install(0, views.Handicaps(HOME, 0.0, 0.0, math.inf, 0.0, 0.0, 0.0), b"certificate", None)
        enrolled = Enrolled(HOME, self.key.private_bytes_raw(), b"", "")
        native.give_keys(0, packed_keys(enrolled, SimpleNamespace(fleet=fleet, auditor=auditor)))
        native.adopt(0, handle := native.view_cell(cell))
        native.boot(0, LIFE)
        self._prepare()

    def _prepare(self) -> None:
        """One seed is early, and the last is of an edge that no plan counts."""
        seeds = {(src, HOME): bytes([src]) * 32 for src in [*INTO, 5]}
        self._native.hear(0, 1, m.encode(m.Seed(PREPARATION, seeds[1, HOME])))
        self._native.hear(0, CELL, m.encode(m.Prepare(PREPARATION, self.fleet.version, [], 0.0)))
        for src in INTO[1:]:
            self._native.hear(0, src, m.encode(m.Seed(PREPARATION, seeds[src, HOME])))
        *sent, (_, self.ready) = self.answers(m.Seed(PREPARATION, seeds[5, HOME]), sender=5)
        seeds |= {(HOME, dst): message.seed for dst, message in sent}
        self.edges = [SecretEdge(edge_number(src, dst), n, seeds[src, dst]) for src, dst, n in DRAWN[:-1]]

    def answers(self, message: m.Message, sender: int = CELL) -> list[tuple[int, m.Message]]:
        """Returns what the home says within two steps of proving, and to whom."""
        self._native.hear(0, sender, m.encode(message))
        until = time.monotonic() + 0.05
        while (left_s := until - time.monotonic()) > 0:
            self._native.play(left_s)
        self._native.play(0.0)
        sent, self._sent[:] = [(peer, m.decode(frame)) for _, _, peer, frame in self._sent], []
        return sent

    def begin(self, **place: object) -> list[tuple[int, m.Message]]:
        return self.answers(
            m.Begin(PLAN, self.announce, self.ready.exchange, Role(OUT, INTO, **place), b"", 0.0)
        )

    def verify_host(self, host: int, certificate: bytes, statement: bytes, signature: bytes) -> bool:
        self.key.public_key().verify(signature, SIGNATURE_CONTEXT + statement)
        return (host, certificate) == (HOME, b"certificate")


def test_it_reports_its_seeds_once_it_has_all_and_repeats_one_that_a_neighbour_lacks() -> None:
    bench = Bench()
    hashes = [hash_of(edge.seed) for edge in bench.edges]
    assert bench.ready.sent == dict(zip(OUT, hashes[:2], strict=True))
    assert bench.ready.heard == dict(zip([*INTO, 5], [*hashes[2:], hash_of(b"\5" * 32)], strict=True))

    seed, (_, again) = bench.answers(m.Prepare(PREPARATION, bench.fleet.version, [], 0.0, lacking=[1]))

    assert seed == (1, m.Seed(PREPARATION, bench.edges[1].seed))
    assert (again.exchange, again.sent) == (bench.ready.exchange, bench.ready.sent)


def test_it_goes_on_from_its_last_seeds_except_with_the_neighbours_that_it_is_told_of() -> None:
    bench = Bench()
    prepare = m.Prepare(2**62, bench.fleet.version, [], 0.0, follows=PREPARATION, fresh=[0, 5])

    ((neighbour, new),) = bench.answers(prepare)
    ((_, ready),) = bench.answers(m.Seed(2**62, bytes(32)), sender=5)

    kept = [hash_of(next_seed(edge.seed, 2**62)) for edge in bench.edges[1:]]
    assert neighbour == 0 and ready.sent == {0: hash_of(new.seed), 1: kept[0]}
    assert ready.heard == dict(zip([*INTO, 5], [*kept[1:], hash_of(bytes(32))], strict=True))
    assert bench.begin() == [(CELL, m.Refusal(PLAN, "not_prepared"))]


@pytest.mark.parametrize(("rating_kw", "first_kw"), [(100.0, 7.25), (20.0, -3.125), (500.0, 500.0)])
@pytest.mark.parametrize("portable", [False, True])
def test_its_proof_and_its_row_are_the_emulators_to_the_byte(
    rating_kw: float, first_kw: float, portable: bool
) -> None:
    bench = Bench(rating_kw, first_kw, portable)
    context, fleet, exchange = bench.context, bench.fleet, ExchangeKey(bench.key)

    (server, hand_in), (parent, branch) = bench.begin(parent=1)

    member = members_of(fleet, HOME, exchange.public).homes
    bid_kw = bench.bids.of(np.array([HOME], np.int32)).net_kw(np.array(LADDER), fleet.limits)
    proved = prove_openly(context, member, exchange.secret, bid_kw, b"")
    salt = salt_of(context, proved.input, Traits.NONE, exchange.secret, bench.seal_key)
    sealed = proved.input + seal_of(context, fleet, member, bench.seal_key, salt)
    masks = [edge.mask(context) for edge in bench.edges]
    assert (server, hand_in) == (CELL, m.HandIn(PLAN, 1, m.Bid(b"", [proved.proof], salt=salt)))
    assert (parent, branch.hosts) == (1, [HOME])
    assert branch.row == Row.sum(len(LADDER), [sealed, *masks[2:]], masks[:2]).data
    assert is_signed_branch(HOME, branch, context, bench)


def test_a_root_sums_the_children_that_have_come_by_the_last_call_and_shows_what_it_is_asked_for() -> None:
    bench = Bench()
    given = m.Branch(PLAN, [2], bench.edges[0].mask(bench.context).data, m.HostSignature(b"its", b"own"))
    assert bench.answers(given, sender=2) == []
    ((_, first),) = bench.begin(children={2: [], 3: []})
    assert first.bid and not first.branches

    ((_, summed),) = bench.answers(m.Ask(PLAN, 0, last_call=True))
    ((_, shown),) = bench.answers(m.Ask(PLAN, 2, row=True, branches=[2], keys=[1], seeds=[4]))
    _, (_, examined) = bench.answers(m.Ask(PLAN, 3, evidence=True))

    assert summed == m.HandIn(
        PLAN, 2, branches=[m.Branch(PLAN, [HOME, 2], (Row(shown.row) + Row(given.row)).data)]
    )
    assert shown.branches == [given] and shown.seeds == {bench.edges[5].number: bench.edges[5].seed}
    assert shown.keys == {edge.number: edge.key(bench.context) for edge in bench.edges[1:3]}
    masks = {edge.number: commit(edge.mask(bench.context)).data for edge in bench.edges}
    assert examined.evidence == m.Evidence(masks, [given])
    assert bench.answers(m.Ask(PLAN, 5, keys=[0, 2, 3])) == [
        (CELL, m.HandIn(PLAN, 6))
    ]  # the last that hide it
    bench.answers(m.Out(PLAN))
    assert bench.answers(m.Ask(PLAN, 6, row=True)) == [(CELL, m.Refusal(PLAN, "left_the_pass"))]


def test_it_acts_no_sooner_than_a_real_home_could_and_passes_on_only_the_true_ratio() -> None:
    bench = Bench()
    bench.begin(parent=1)
    ((_, to_another_life),) = bench.answers(m.Commit([b"record"], True, LIFE + 1, 1.0, 0.0))
    assert bench.answers(m.Committed(0)) == [(CELL, m.AskRecord(0))] * m.ASKS_A_NOTICE
    assert to_another_life.next_interval == 0 and not bench.acts.has_had_it[0]

    sent_at = time.time()
    ((_, acted),) = bench.answers(m.Commit([b"record"], True, LIFE, 2.0, 0.0, answer_after_s=0.01))

    assert bench.acts.has_followed[0] and bench.acts.acted_at[0] > sent_at + 0.004
    assert (acted.life, acted.next_interval, acted.idle) == (LIFE, 1, b"")
    assert acted.acted_ago_s == pytest.approx(0.01) and bench.answers(m.Committed(0)) == []
    assert acted.receipts == codes_of([bench.seal_key], bench.record.hash, np.array([HOME]))
    assert bench.answers(m.Ratio(41, b"false"), sender=2) == []
    assert bench.answers(m.Ratio(41, b"true"), sender=2) == [(OUT[0], m.Ratio(41, b"true"))]
    assert bench.acts.own_price[0] == 61.5


@pytest.mark.parametrize(("after_damage", "next_interval"), [(False, 1), (True, 3)])
def test_it_passes_over_a_record_only_if_that_is_damaged(after_damage: bool, next_interval: int) -> None:
    bench = Bench()
    bench.answers(m.Commit([b"record"], True, LIFE, 1.0, 0.0))
    bench.record.interval = 2

    ((_, acted),) = bench.answers(m.Commit([b"later"], True, LIFE, 2.0, 0.0, after_damage))

    assert acted.next_interval == next_interval
