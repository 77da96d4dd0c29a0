"""A cell's total is exact, whatever is lost and whoever leaves."""

from functools import partial
from random import Random

from hypothesis import given
from hypothesis import strategies as st

from hushgrid.consensus.masks import ends_of
from hushgrid.consensus.tally import Tally
from tests.consensus.support import CONTEXT, Cell, examples, seeds

some_hosts = st.sets(st.integers(0, 29), max_size=15)


def debts(cell, tally, lost=()):
    """Returns a call that pays each."""
    tops = [*tally.owing_branch, *(child for children in tally.owing_cuts.values() for child in children)]
    keys = [(host, edge) for host, edges in tally.owing_keys.items() for edge in edges]
    assert {*tally.owing_branch, *tally.owing_cuts, *tally.owing_row, *tally.owing_keys} <= tally.inside
    return [
        *(partial(tally.take_branch, top, *cell.branch(top, lost)) for top in tops),
        *(partial(tally.take_row, host, cell.rows[host]) for host in tally.owing_row),
        *(partial(tally.take_key, host, edge, cell.edges[edge].key(CONTEXT)) for host, edge in keys),
    ]


@examples
@given(seeds, st.integers(2, 30), some_hosts, some_hosts, some_hosts, st.booleans())
def test_the_total_is_exact_in_any_order_of_arrivals_copies_and_absences(
    seed, homes, absent, lost, slow, fails
):
    cell, draw = Cell(homes, seed, slow), Random(seed)
    tally = Tally(cell.plan, CONTEXT)
    events = [partial(tally.leave_out, host) for host in absent] + [tally.give_up_trees] * fails
    while (owed := debts(cell, tally, lost)) or events:
        if owed and (not events or draw.random() < 0.5):
            events += [draw.choice(owed)] * draw.randint(1, 2)
        events.pop(draw.randrange(len(events)))()
    assert tally.inside.isdisjoint(absent)
    assert tally.total() == cell.total(tally.inside)
    secret = [edge for edge in cell.edges if tally.inside.issuperset(ends_of(edge))]
    assert tally.masks.keys().isdisjoint(secret)
    assert {host for edge in secret for host in ends_of(edge)} == tally.inside


def test_when_nothing_goes_wrong_only_the_roots_owe_anything():
    cell = Cell(60, 1)
    tally = Tally(cell.plan, CONTEXT)
    for pay in debts(cell, tally):
        assert pay.func == tally.take_branch
        pay()
    assert not debts(cell, tally)
    assert tally.total() == cell.total(range(60))


def test_a_home_leaves_with_its_last_neighbour_and_is_not_asked_for_that_key():
    cell = Cell(60, 1)
    tally, role = Tally(cell.plan, CONTEXT), cell.plan.roles[0]
    *others, last = sorted({*role.out, *role.into})
    assert not any([*map(tally.leave_out, others)])
    assert tally.leave_out(last) == [0]
    assert 0 not in tally.owing_keys


def test_two_homes_that_deaths_cut_off_from_the_rest_leave_too():
    cell = Cell(200, 1)
    tally, roles = Tally(cell.plan, CONTEXT), cell.plan.roles
    island = {0, next(iter(roles[0].out))}
    for dead in {other for host in island for other in (*roles[host].out, *roles[host].into)} - island:
        tally.leave_out(dead)
    assert tally.inside.isdisjoint(island) and tally.owing_keys.keys().isdisjoint(island)
    assert len(tally.inside) > 170
