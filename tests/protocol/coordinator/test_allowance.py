"""The leader's idea of what is allowed, held against the auditor's own rules."""

from random import Random

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hushgrid.market.price_grid import price_grid
from hushgrid.market.search import Search
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor import rules
from hushgrid.protocol.auditor.auditor import _standing
from hushgrid.protocol.auditor.log import Begun, IntervalLog
from hushgrid.protocol.coordinator.allowance import Allowance
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.coordinator.unsealing import Unsealing
from hushgrid.protocol.record import pack_flags, unpack_flags
from hushgrid_testbed.simulator.cluster import make_fleet

GENERATORS = 5
MAY_BE_LEFT_OUT = 0.005


class Interval:
    """The auditor's rules, and its log. The generators come first."""

    def __init__(self, homes, min_share=0.5):
        agents = np.arange(GENERATORS + homes)
        self.fleet = make_fleet(agents < GENERATORS, agents % 4, -500.0, 3000.0, min_share=min_share)
        self.log = IntervalLog((Begun(0, b"token", 0.0),))
        self.draw = np.random.default_rng(homes)

    @property
    def allowance(self):
        return Allowance(self.fleet, _standing(0, self.log))

    def next_announcement(self):
        number, probes = len(self.log.sets) + 1, price_grid(self.fleet.limits).tolist()
        return m.Announce(0, number, number, self.fleet.version, 0.0, [], False, probes, 0, 1.0)

    def open(self, announce, participants, column=0):
        entries = rules.open_column(self.log, self.fleet, announce, participants, column, Random(column))
        self.log = IntervalLog((*self.log.entries, *entries))

    def opens_another_set(self, participants):
        try:
            self.open(self.next_announcement(), participants)
        except rules.Refused:
            return False
        return True

    def losing(self, agents, homes):
        """Those agents, less so many of their homes."""
        left = agents.copy()
        left[self.draw.permutation(np.flatnonzero(agents & self.fleet.homes))[:homes]] = False
        return left

    def has_enough(self, agents):
        return (agents & self.fleet.homes).sum() >= self.fleet.fewest_homes


fleets = st.builds(
    Interval,
    homes=st.sampled_from([300, 4999, 5000, 6000, 10_000, 12_000, 60_000, 120_000]),
    min_share=st.sampled_from([0.5, 0.9, 0.997]),
)
losses = st.sampled_from([0, 0, 1, 19, 1500, 4000])
passes = st.tuples(losses, losses, st.booleans(), st.booleans(), st.integers(0, GENERATORS))


@settings(max_examples=150, deadline=None, derandomize=True)
@given(fleets, st.lists(passes, min_size=2, max_size=6))
def test_it_permits_exactly_the_sets_that_the_auditor_opens_and_benches_few(interval, story):
    """Homes stay away or come back between passes, and drop out within them."""
    up, benched = interval.fleet.active, 0
    for absent, dropping, all_are_back, must_bench, generators_away in story:
        up = interval.losing(interval.fleet.active if all_are_back else up, absent)
        up[:GENERATORS] = np.arange(GENERATORS) >= generators_away
        allowance = interval.allowance
        admitted = allowance.admit(up, must_bench)
        participants = interval.losing(admitted, dropping)
        assert not (admitted & ~up).any()
        assert np.array_equal(admitted[:GENERATORS], up[:GENERATORS])
        bench = unpack_flags(allowance.standing.bench, len(up))
        if (newly_benched := (bench & up & ~admitted).sum()) > 0:
            assert interval.has_enough(admitted)
            assert benched + newly_benched <= MAY_BE_LEFT_OUT * up[GENERATORS:].sum()
        if interval.has_enough(participants):
            opened = interval.opens_another_set(participants)
            assert opened == allowance.permits(participants)
            benched += newly_benched * opened


@settings(max_examples=100, deadline=None, derandomize=True)
@given(fleets, losses)
def test_every_set_that_it_plans_on_can_be_had_although_a_home_drops_out_of_each(interval, absent):
    up = interval.losing(interval.fleet.active, absent)
    spare = int(up[GENERATORS:].sum()) - interval.fleet.fewest_homes
    for _ in range(interval.allowance.sets_left(int(up[GENERATORS:].sum())) if spare > 5 else 0):
        assert interval.allowance.sets_left(int(up[GENERATORS:].sum()))
        up = interval.losing(interval.allowance.admit(interval.losing(up, 1), must_bench=False), 1)
        assert interval.opens_another_set(up)


@pytest.mark.parametrize(("homes", "sets"), [(4999, 1), (5000, 2), (10_000, 3), (100_000, 3), (400_000, 9)])
def test_a_larger_fleet_plans_on_more_sets(homes, sets):
    assert Interval(homes).allowance.sets_left(homes) == sets


def test_nobody_is_benched_if_the_set_can_be_the_same_unless_that_has_failed_once():
    interval = Interval(8000)
    everyone = interval.fleet.active
    assert interval.opens_another_set(everyone)
    assert interval.allowance.admit(everyone, must_bench=False).all()
    assert (~interval.allowance.admit(everyone, must_bench=True)).sum() == rules.SMALLEST_BENCH


def unseal(interval, announce, crossing_at, limit=100):
    """The columns that a leader asks for. Demand exceeds supply below the column `crossing_at`."""
    everyone = interval.fleet.active
    totals = [10**9 if column < crossing_at else -(10**9) for column in range(len(announce.probes))]
    sealed = SealedTotals(announce, pack_flags(everyone), b"", totals, 0.0, 0, [], None)
    search = Search(interval.fleet.limits, int(interval.fleet.homes.sum()), None, 0.0)
    unsealing, asked = Unsealing(interval.fleet, sealed, search, interval.allowance), []
    while len(asked) < limit and (request := unsealing.next_request(0)):
        interval.open(announce, everyone, request.column)
        asked.append(request.column)
        unsealing.enter(m.Opening(0, 0, 0))
    return asked, unsealing.crossing.finding()


@settings(max_examples=50, deadline=None, derandomize=True)
@given(st.lists(st.tuples(st.integers(0, 1924), st.integers(1, 8)), min_size=4, max_size=6))
def test_no_leader_asks_for_an_opening_too_many_and_a_successor_repeats_for_free(story):
    interval = Interval(300)
    for crossing_at, dies_after in story:
        announce = interval.next_announcement()
        first, _ = unseal(interval, announce, crossing_at, dies_after)
        second, finding = unseal(interval, announce, crossing_at)
        assert second[: len(first)] == first
        assert len(set(second)) == len(second)
        assert finding or len(interval.log.openings) == rules.MAX_OPENINGS
