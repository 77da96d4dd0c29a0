"""The leader gives each cell to the concentrator that the index names, then to its standby, then to any."""

from collections import Counter

import numpy as np
import pytest

from hushgrid.protocol.coordinator.assignment import OWN, Assignment
from hushgrid_testbed.simulator.cluster import make_fleet
from hushgrid_testbed.simulator.stores import FixedMembership


def assignment_of(named, concentrators, sizes=1):
    host_cell = np.append(0, np.repeat(1 + np.arange(len(named)), sizes))
    hosts, versions = np.arange(len(host_cell)), (1,) * (1 + len(named))
    cells = {"host_cell": host_cell, "cell_versions": versions, "cell_concentrators": ((), *named)}
    fleet = make_fleet(hosts == 0, hosts, 0.0, 1.0, **cells)
    return Assignment(FixedMembership(fleet, 0, concentrators=range(concentrators)), [0])


def test_a_cell_goes_to_its_standby_and_then_to_any_and_comes_back_only_when_it_may():
    assignment, runners = assignment_of([(2, 1)], 3), []
    for live, going_back in ([0, 1, 2], ()), ([0, 1], ()), ([0], ()), ([0, 1, 2], ()), ([0, 1, 2], [1]):
        assignment.update(live, going_back)
        runners.append(assignment.runners[1])
    assert runners == [2, 1, 0, 0, 2]


def test_a_cell_that_is_passed_on_tries_its_standby_first_and_then_each_other():
    assignment, runners, live = assignment_of([(2, 1)], 4), [], [0, 1, 2, 3]
    for _ in range(5):
        assignment.update(live, [1])
        runners.append(assignment.runners[1])
        assignment.pass_on([1], live)
    assert runners == [2, 1, 0, 3, 2]


def test_a_lone_survivor_gets_twice_its_share_and_the_other_cells_sit_out():
    assignment = assignment_of([(cell % 10, (cell + 1) % 10) for cell in range(100)], 10, sizes=1000)
    assignment.update([*range(10)], ())
    assignment.update([3], ())
    assert Counter(assignment.runners.values()) == {OWN: 1, 3: 20}
    assignment.update([*range(10)], range(101))
    assert Counter(assignment.runners.values()) == {OWN: 1} | dict.fromkeys(range(10), 10)


@pytest.mark.parametrize(("size", "cells"), [(100, 20), (2500, 7), (4000, 5)])
def test_a_survivor_of_many_gets_cells_by_the_hosts_that_it_can_carry(size, cells):
    assignment = assignment_of([(cell,) for cell in range(20)], 20, size)
    assignment.update([3], ())
    assert Counter(assignment.runners.values()) == {OWN: 1, 3: cells}


def test_a_cell_with_no_standby_goes_to_the_concentrator_with_the_fewest_hosts():
    assignment = assignment_of([(0,), (1,), (1,), (2,)], 3, [4000, 100, 100, 100])
    assignment.update([0, 1], ())
    assert assignment.runners[4] == 1
