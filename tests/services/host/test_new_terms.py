"""A host answers no pass that it has not saved, so no home is counted and then left without a setpoint."""

from dataclasses import replace

import numpy as np
import pytest

from hushgrid.market.terms import NO_TERMS
from hushgrid.services.host.bidding import Bidding
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import outcomes, steady


def assert_every_participant_follows(cluster):
    fresh = [act.setpoints.select(act.setpoints.stale_for == 0) for act in cluster.acts]
    agents = np.concatenate([cluster.ledger.records[0].left_out, *(each.agent for each in fresh)])
    assert np.isin(cluster.bids_of(0).agent, agents).all()
    assert sum(each.setpoint_kw.sum() for each in fresh) == pytest.approx(0, abs=1e-3)


def test_terms_that_come_between_the_gate_and_a_pass_cost_no_home_its_setpoint(monkeypatch):
    freeze = Bidding.freeze

    def freeze_and_then_hear_of_them(bidding, *arguments):
        bids = freeze(bidding, *arguments)
        terms = NO_TERMS, replace(NO_TERMS, version=2, fee=15.0)
        object.__setattr__(bidding._membership, "fleet", replace(cluster.setup.fleet, version=2, terms=terms))
        return bids

    monkeypatch.setattr(Bidding, "freeze", freeze_and_then_hear_of_them)
    cluster = cluster_for(steady(120, 1))
    cluster.run()
    assert outcomes(cluster) == [("fresh", set())]
    assert_every_participant_follows(cluster)


def test_a_host_that_has_not_saved_a_pass_is_left_out_whatever_the_reason(monkeypatch):
    note, seen = Bidding.note, []

    def fail_at_one_host(bidding, *arguments):
        seen.append(bidding)
        return bidding is not seen[0] and note(bidding, *arguments)

    monkeypatch.setattr(Bidding, "note", fail_at_one_host)
    cluster = cluster_for(steady(120, 1), hosts=12)
    cluster.run()
    ((outcome, left_out),) = outcomes(cluster)
    assert (outcome, len(left_out)) == ("fresh", 1)
    assert_every_participant_follows(cluster)
