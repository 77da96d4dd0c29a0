"""A cell draws up its plan while it is idle, and uses it only if nothing has changed since."""

import pytest

from hushgrid.protocol import messages as m
from hushgrid.protocol.cell import draft
from tests.protocol.street import A_HOME, ALL_IN, Street

GATE_S = 20.0


def times_of_plans(street: Street, monkeypatch) -> list[float]:
    times, make_plan = [], draft.make_plan

    def noting(*terms):
        times.append(street.cluster.network.now)
        return make_plan(*terms)

    monkeypatch.setattr(draft, "make_plan", noting)
    return times


@pytest.mark.parametrize(("form", "cells"), [("tree", 1), ("cells", 3)])
def test_each_cell_makes_one_plan_and_does_so_before_the_gate(form, cells, monkeypatch):
    street = Street(form, first_gate_s=GATE_S)
    planned_at = times_of_plans(street, monkeypatch)
    assert street.outcomes == [ALL_IN]
    assert len(planned_at) == cells and max(planned_at) < GATE_S - 10


def test_a_home_that_is_ready_only_just_before_the_gate_is_in_the_plan(monkeypatch):
    street = Street(first_gate_s=GATE_S)
    planned_at, network = times_of_plans(street, monkeypatch), street.cluster.network
    street.delay(A_HOME, lambda _: max(0.0, GATE_S - 0.01 - network.now), m.Ready)
    assert street.outcomes == [ALL_IN]
    assert planned_at[0] < GATE_S - 10 and planned_at[-1] > GATE_S - 0.01
