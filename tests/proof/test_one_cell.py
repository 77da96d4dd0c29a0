"""One cell's pass in plain function calls: masks, seals, proofs, the equation, blame and openings."""

import random
from dataclasses import replace
from typing import NamedTuple

import numpy as np
import pytest

from hushgrid.proof import (
    UNITS_PER_KW,
    Commitment,
    Member,
    Row,
    commit,
    curve,
    edge_key,
    edge_mask,
    false_rows,
    open_columns,
    opened_values,
    prove,
    seal,
    sum_of_inputs,
    verify,
    verify_all,
)
from hushgrid.system.errors import Rejected
from tests.proof.support import (
    FRESH,
    context_of,
    falling_kw,
    in_kw,
    level_row,
    member_of,
    proved_by,
    secret_of,
    small_points,
)

PROBES, HOMES = 52, 24
HOST, GENERATOR = HOMES, HOMES + 1
CONTEXT = context_of(PROBES)
MEMBERS = [
    *map(member_of, range(HOMES)),
    Member.of(HOST, member_of(HOST).key, dict.fromkeys(range(100, 12_600), 100.0)),
    member_of(GENERATOR, 1e6),
]
EVERYBODY = [member.number for member in MEMBERS]
BIDS_KW = [falling_kw(PROBES, member.number, member.rating_kw) for member in MEMBERS]
RECORDS_COLUMNS = [30, 31]
ONE_UNIT = level_row(PROBES, 1)


class Edge(NamedTuple):
    number: int
    secret_round: int
    sender: int
    receiver: int

    def key(self):
        return edge_key(CONTEXT, b"seed %d" % self.number, self.number)

    def mask(self, key=None):
        return edge_mask(CONTEXT, key or self.key(), self.secret_round)


EDGES = [
    Edge(6 * home + layer, layer // 2, home, (home + step) % (HOMES + 1))
    for home in range(HOMES + 1)
    for layer, step in enumerate((1, 2, 3, 5, 8, 11))
]


def seal_of(number):
    return seal(CONTEXT, MEMBERS[number], b"shared with the auditor by %d" % number)


def seals_of(members):
    return Row.sum(PROBES, map(seal_of, members))


def loose_edges(members):
    """Returns the edges that enter the set, and those that leave it."""
    return (
        [edge for edge in EDGES if edge.receiver in members and edge.sender not in members],
        [edge for edge in EDGES if edge.sender in members and edge.receiver not in members],
    )


def net_mask(members, shown=None):
    into, out = ([edge.mask((shown or {}).get(edge)) for edge in some] for some in loose_edges(members))
    return Row.sum(PROBES, into, out)


class Cell(NamedTuple):
    proofs: dict
    rows: dict
    on_edges: dict
    """`E`, as both ends gave it."""

    def inputs(self):
        return verify(CONTEXT, [(MEMBERS[number], proof) for number, proof in self.proofs.items()]).inputs

    def total(self, members, shown=None):
        return Row.sum(PROBES, [self.rows[number] for number in members]) - net_mask(members, shown)

    def holds(self, members, total):
        return commit(total) == sum_of_inputs(self.inputs(), members) + commit(seals_of(members))

    def false_members(self):
        """Holds each member's row against its own `C`, `K` and `E`."""
        inputs, claims = self.inputs(), {}
        for number, row in self.rows.items():
            into, out = ([self.on_edges[edge] for edge in some] for some in loose_edges([number]))
            claims[number] = row, Commitment.sum([inputs[number], commit(seal_of(number)), *into], out)
        return false_rows(claims)

    def adding(self, lies):
        return self._replace(
            rows=self.rows | {number: self.rows[number] + lie for number, lie in lies.items()}
        )


@pytest.fixture(scope="module")
def cell():
    proved = {member.number: proved_by(CONTEXT, member, BIDS_KW[member.number]) for member in MEMBERS}
    sent = {
        number: (each.input + seal_of(number) + net_mask([number])).data for number, each in proved.items()
    }
    return Cell(
        {number: each.proof for number, each in proved.items()},
        {number: Row.read(data, PROBES) for number, data in sent.items()},
        {edge: Commitment.read(commit(edge.mask()).data) for edge in EDGES},
    )


def open_row(context, row, columns, fresh):
    return open_columns(context, [(row, commit(row))], columns, fresh)


def opened_row(context, point, columns, opening):
    return opened_values(context, [point], columns, opening)[0]


def opened_kw(cell, members, total, *, leader_adds=0, auditor_adds=0):
    """Has the leader and the auditor each show its part, against a point that the other works out itself."""
    seals, columns = seals_of(members), RECORDS_COLUMNS
    by_auditor = open_row(CONTEXT, seals + level_row(PROBES, auditor_adds), columns, FRESH)
    on_seals = opened_row(CONTEXT, commit(total) - sum_of_inputs(cell.inputs(), members), columns, by_auditor)

    by_leader = open_row(CONTEXT, total + level_row(PROBES, leader_adds), columns, FRESH)
    auditors_inputs = verify_all(CONTEXT, [(MEMBERS[number], cell.proofs[number]) for number in members])
    sealed = opened_row(CONTEXT, sum_of_inputs(auditors_inputs, members) + commit(seals), columns, by_leader)
    return in_kw(one - other for one, other in zip(sealed, on_seals, strict=True))


def check_cleared(cell, members):
    total = cell.total(members)
    assert cell.holds(members, total)
    errors_kw = opened_kw(cell, members, total) - sum(BIDS_KW[number] for number in members)[RECORDS_COLUMNS]
    assert errors_kw.min() > -1e-9  # the truth is a sum of floats
    assert errors_kw.max() < sum(MEMBERS[number].most_rounding_kw for number in members)


def without(*numbers):
    return [number for number in EVERYBODY if number not in numbers]


def test_homes_a_large_host_and_a_generator_clear(cell):
    check_cleared(cell, EVERYBODY)
    assert cell.false_members() == []


def test_the_absent_and_a_false_proof_are_left_out_by_their_edges_keys(cell):
    greedy = proved_by(CONTEXT, member_of(7, 101.0), [101.0] * PROBES)
    proofs = {number: cell.proofs[number] for number in without(2, 3)} | {7: greedy.proof}
    cell = cell._replace(proofs=proofs)
    assert sorted(cell.inputs()) == without(2, 3, 7)
    check_cleared(cell, without(2, 3, 7))


def test_a_row_hides_its_bid_without_the_seal_or_any_one_mask(cell):
    def error_kw(row):
        return np.abs(in_kw(row.cells()) - BIDS_KW[0])

    bare = cell.rows[0] - seal_of(0) - net_mask([0])
    assert error_kw(bare).max() < 1e-6
    assert error_kw(bare + seal_of(0)).min() > 1e9
    assert error_kw(bare + EDGES[5].mask()).min() > 1e9


def test_masks_shrink_by_a_quarter_a_round_and_are_centred():
    for secret_round, bits in enumerate((106, 104, 102)):
        cells = edge_mask(context_of(500), bytes(32), secret_round).cells()
        assert -(2 ** (bits - 1)) <= min(cells) < -(2 ** (bits - 2))
        assert 2 ** (bits - 2) < max(cells) < 2 ** (bits - 1)


def test_one_keys_mask_in_one_round_says_nothing_of_its_mask_in_another():
    first, second = (edge_mask(CONTEXT, bytes(32), secret_round) for secret_round in (0, 1))
    assert first.blinding != second.blinding
    assert not {cell >> 2 for cell in first.cells()} & {*second.cells()}


def test_a_seal_outlasts_only_a_new_preparation_and_an_edges_key_not_even_that():
    host, prepared_again = MEMBERS[HOST], replace(CONTEXT, preparation=b"plan 1")
    changes = {"prices": tuple(range(PROBES))}, {"token": b"next"}, {"announcement": b"pass 1"}
    contexts = [CONTEXT, *(replace(CONTEXT, **change) for change in changes)]
    assert seal(prepared_again, host, b"key") == seal(CONTEXT, host, b"key")
    others = replace(host, agents=host.agents[1:]), replace(host, number=99)
    seals = [seal(each, host, b"key") for each in contexts] + [seal(CONTEXT, each, b"key") for each in others]
    assert len({*seals, seal(CONTEXT, host, b"another key")}) == 7
    keys = [edge_key(each, b"seed", 1) for each in [*contexts, prepared_again]]
    assert len({*keys, edge_key(CONTEXT, b"seed", 2), edge_key(CONTEXT, b"another", 1)}) == 7


@pytest.mark.parametrize(
    "lie",
    [ONE_UNIT, level_row(PROBES, -(2**127)), Row(bytes(16 * PROBES) + (1).to_bytes(32, "little"))],
    ids=["one unit", "half a wrap", "the blinding"],
)
@pytest.mark.parametrize("liar", [7, HOST, GENERATOR])
def test_a_false_row_fails_the_equation_and_is_named(cell, liar, lie):
    cell = cell.adding({liar: lie})
    assert not cell.holds(EVERYBODY, cell.total(EVERYBODY))
    assert cell.false_members() == [liar]
    check_cleared(cell, without(liar))


def test_lies_that_cancel_move_no_total_and_are_named_when_rows_are_checked(cell):
    cell = cell.adding({7: ONE_UNIT, 8: level_row(PROBES, -1)})
    check_cleared(cell, EVERYBODY)
    assert cell.false_members() == [7, 8]


def test_two_neighbours_that_agree_on_a_false_edge_do_not_both_pass(cell):
    edge, lie = EDGES[6 * 7], level_row(PROBES, UNITS_PER_KW)
    cell = cell.adding({edge.receiver: lie})._replace(
        on_edges=cell.on_edges | {edge: commit(edge.mask() + lie)}
    )
    assert not cell.holds(EVERYBODY, cell.total(EVERYBODY))
    assert cell.false_members() == [edge.sender]
    # The other is named once it has to show that edge's key.
    assert false_rows({edge.receiver: (edge.mask(), cell.on_edges[edge])}) == [edge.receiver]
    check_cleared(cell, without(edge.sender, edge.receiver))


def test_an_edge_whose_ends_used_different_keys_comes_off_at_each_end_and_names_nobody(cell):
    """Each end is held to its own `E`. Held to the other's, the honest end would be named."""
    edge = EDGES[6 * 7]
    true, false = edge.mask(), edge.mask(bytes(32))
    cell = cell.adding({edge.receiver: false - true})
    assert not cell.holds(EVERYBODY, cell.total(EVERYBODY))
    assert cell.false_members() == [edge.receiver]
    assert cell._replace(on_edges=cell.on_edges | {edge: commit(false)}).false_members() == [edge.sender]
    assert cell.holds(EVERYBODY, cell.total(EVERYBODY) + true - false)


def test_a_row_is_false_against_another_true_proof_of_the_same_bid(cell):
    """So a member signs its row together with its proof, and keeps its fresh bytes over a restart."""
    again = prove(CONTEXT, MEMBERS[7], secret_of(7), BIDS_KW[7], bytes(32))
    assert cell._replace(proofs=cell.proofs | {7: again.proof}).false_members() == [7]


def test_a_false_key_fails_the_equation_and_is_named(cell):
    into, out = loose_edges(without(7))
    shown = {edge: edge.key() for edge in into + out} | {out[2]: bytes(32)}
    assert not cell.holds(without(7), cell.total(without(7), shown))
    assert false_rows({edge: (edge.mask(key), cell.on_edges[edge]) for edge, key in shown.items()}) == [
        out[2]
    ]


@pytest.mark.parametrize(("added", "named"), [(0, []), (1, [0])])
def test_a_relay_is_named_only_for_its_own_lie_even_if_its_children_make_its_sum_wrap(cell, added, named):
    """Two children hide huge numbers in edges, and give `E` to match. Their receivers do the same."""
    huge, edges = level_row(PROBES, 3 * 2**125), (EDGES[6 * 1 + 5], EDGES[6 * 2 + 5])
    cell = cell._replace(on_edges=cell.on_edges | {edge: commit(edge.mask() - huge) for edge in edges})
    cell = cell.adding({edge.sender: huge for edge in edges})
    cell = cell.adding({edge.receiver: level_row(PROBES, 0) - huge for edge in edges})
    given = [cell.rows[edge.sender] for edge in edges]
    sent = Row.sum(PROBES, [cell.rows[0], *given, level_row(PROBES, added)])
    assert max(sent.cells()) < 0
    own_row = Row.sum(PROBES, [sent], less=given)
    assert cell._replace(rows=cell.rows | {0: own_row}).false_members() == named


def test_the_auditor_names_a_false_commitment_to_a_seal():
    claims = {number: (seal_of(number), commit(seal_of(number))) for number in EVERYBODY}
    assert false_rows(claims | {5: (seal_of(5), claims[6][1])}) == [5]
    assert false_rows({}) == []


def test_a_concentrator_can_neither_alter_a_total_nor_drop_a_member_that_it_lists(cell):
    assert not cell.holds(EVERYBODY, cell.total(EVERYBODY) + ONE_UNIT)
    assert not cell.holds(EVERYBODY, cell.total(without(7)))


@pytest.mark.parametrize("cheat", ["leader_adds", "auditor_adds"])
@pytest.mark.parametrize("members", [EVERYBODY, [GENERATOR]], ids=["the total", "a generator's line"])
def test_an_opening_that_is_one_unit_off_is_refused(cell, cheat, members):
    check_cleared(cell, members)
    with pytest.raises(Rejected, match="false opening"):
        opened_kw(cell, members, cell.total(members), **{cheat: 1})


def test_an_opening_holds_only_for_its_own_columns_pass_and_bytes():
    context, draw = context_of(4), random.Random(1)
    row = seal(context, MEMBERS[0], b"key")
    point, opening = commit(row), open_row(context, row, [0, 3], FRESH)
    assert opened_row(context, point, [0, 3], opening) == row.cells()[::3]
    for small in small_points():
        assert opened_row(context, point + Commitment(small), [0, 3], opening) == row.cells()[::3]
    last_plus_q = (int.from_bytes(opening[-32:], "little") + curve.Q).to_bytes(32, "little")
    damaged = [
        opening[:at] + bytes([opening[at] ^ 1 << draw.randrange(8)]) + opening[at + 1 :]
        for at in range(len(opening))
    ]
    for wrong in [
        (context, point, [0, 2], opening),
        (replace(context, token=b"next"), point, [0, 3], opening),
        *((context, point, [0, 3], each) for each in [*damaged, opening[:-32], opening[:-32] + last_plus_q]),
    ]:
        with pytest.raises(Rejected):
            opened_row(*wrong)


@pytest.mark.parametrize("columns", [[-1, 0], [PROBES - 1, PROBES], [3, 3], [4, 3]], ids=str)
def test_no_column_off_the_ladder_is_ever_opened(columns):
    with pytest.raises(ValueError, match="on the ladder"):
        open_row(CONTEXT, ONE_UNIT, columns, FRESH)
    with pytest.raises(ValueError, match="on the ladder"):
        opened_row(CONTEXT, commit(ONE_UNIT), columns, b"")


def test_two_openings_from_a_copied_machine_share_no_randomness():
    row = seal_of(0)
    openings = [
        open_row(CONTEXT, row, [1], FRESH),
        open_row(CONTEXT, row + ONE_UNIT, [1], FRESH),
        open_row(replace(CONTEXT, token=b"next"), row, [1], FRESH),
    ]
    assert len({opening[16:80] for opening in openings}) == 3


@pytest.mark.parametrize(
    "read",
    [
        lambda: Row.read(ONE_UNIT.data[:-1], PROBES),
        lambda: Row.read(ONE_UNIT.data, PROBES + 1),
        lambda: Row.read(bytes(16 * PROBES) + curve.Q.to_bytes(32, "little"), PROBES),
        lambda: Commitment.read(bytes(64)),
        lambda: Commitment.read(commit(ONE_UNIT).data[:-1]),
        lambda: edge_mask(CONTEXT, bytes(16), 0),
    ],
)
def test_a_peers_malformed_row_point_or_key_is_rejected(read):
    with pytest.raises(Rejected):
        read()
