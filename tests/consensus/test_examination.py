"""The examination names every liar, and nobody else."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from hushgrid.consensus.examination import Examination
from hushgrid.consensus.masks import ends_of, hash_of
from hushgrid.consensus.tally import Tally
from hushgrid.proof import Row, commit_sealed
from hushgrid.system.errors import Rejected
from tests.consensus.support import CONTEXT, PROBES, Cell, examples, seeds
from tests.proof.support import level_row

HOMES = 12
LIE = level_row(PROBES, 1)
lies = st.dictionaries(st.integers(0, HOMES - 1), st.sampled_from(["more", "less", "branch", "mask", "seed"]))


def examination_of(cell, tally):
    return Examination(tally, CONTEXT, lambda edge: hash_of(cell.edges[edge].seed))


def true_claims(cell):
    points = {number: commit_sealed(edge.mask(CONTEXT)) for number, edge in cell.edges.items()}
    return {host: {edge: points[edge] for edge in points if host in ends_of(edge)} for host in cell.rows}


def named(cell, tally, claims, lies):
    def branch(top):
        hosts, row = cell.branch(top)
        return hosts, Row.sum(PROBES, [row, *(LIE for host in hosts if lies.get(host) == "branch")])

    for root in [*tally.owing_branch]:
        tally.take_branch(root, *branch(root))
    examination = examination_of(cell, tally)
    for host in tally.inside:
        tally.take_row(host, cell.rows[host])
        examination.take_evidence(
            host, claims[host], {top: branch(top) for top in cell.plan.roles[host].children}
        )
    for host, neighbours in examination.owing_seeds.items():
        for edge in (edge for other in neighbours for edge in cell.plan.roles[host].edges_with(host, other)):
            examination.take_seed(host, edge, b"false" if lies.get(host) == "seed" else cell.edges[edge].seed)
    assert not (examination.owing_evidence | examination.owing_seeds.keys())
    return examination.liars({host: commit_sealed(row) for host, row in cell.inputs.items()})


@examples
@given(seeds, lies)
def test_just_the_liars_are_named_though_their_lies_cancel(seed, lies):
    cell = Cell(HOMES, seed)
    claims = true_claims(cell)
    for host, lie in lies.items():
        if lie != "branch":
            cell.rows[host] += level_row(PROBES, -1) if lie == "less" else LIE
        if lie in ("mask", "seed"):  # it puts the lie down to an edge, so that its own row adds up
            claims[host][next(edge for edge in claims[host] if ends_of(edge)[1] == host)] += commit_sealed(
                LIE
            )
    assert named(cell, Tally(cell.plan, CONTEXT), claims, lies) == lies.keys()


@pytest.mark.parametrize("absent", range(4))
def test_a_false_key_for_an_absent_neighbour_is_named(absent):
    cell = Cell(HOMES, 1)
    tally = Tally(cell.plan, CONTEXT)
    tally.leave_out(absent)
    liar = min(tally.owing_keys)
    for host, edge in [(host, edge) for host, edges in tally.owing_keys.items() for edge in edges]:
        tally.take_key(host, edge, bytes(32) if host == liar else cell.edges[edge].key(CONTEXT))
    assert named(cell, tally, true_claims(cell), {}) == {liar}


def test_evidence_about_other_edges_is_refused_and_still_owed():
    cell = Cell(HOMES, 1)
    examination = examination_of(cell, Tally(cell.plan, CONTEXT))
    with pytest.raises(Rejected):
        examination.take_evidence(0, true_claims(cell)[1], {})
    assert 0 in examination.owing_evidence
