"""A bid carries each generator's own sealed row, and nothing about a home."""

import dataclasses

import numpy as np
import pytest

from hushgrid.market.units import among
from hushgrid.proof import Row
from hushgrid.protocol import messages as m
from tests.proof.support import in_kw
from tests.protocol.auditor.support import seals_of
from tests.protocol.device.support import HOST, Stopped


def bids_handed_in(host, begin):
    """Returns each generator's, with its seal taken off."""

    def bids():
        return [each.bid for each in host.all(m.HandIn) if each.bid and each.plan == begin.plan]

    host.play_until(bids)
    rows = zip(host.wiring.agents[host.wiring.generator].tolist(), bids()[0].generators, strict=True)
    agents = np.arange(host.fleet.agents)
    return {
        agent: in_kw((Row(row) - seals_of(host.fleet, begin.announce, agents == agent)).cells())
        for agent, row in rows
    }


@pytest.mark.parametrize(("generators", "own"), [(2, 0), (8, 1), (16, 2)])
def test_only_the_generators_give_a_row_and_it_is_their_bid_under_their_seal(generators, own):
    host = Stopped(m.Begin, generators=generators)
    begin, bids = host.all(m.Begin)[0], host.cluster.bids_of(0)
    handed_in = bids_handed_in(host, begin)
    assert len(handed_in) == own
    for agent, kw in handed_in.items():
        bid = bids.select(among(bids.agent, np.array([agent], np.int32)))
        assert kw == pytest.approx(bid.net_kw(begin.announce.ladder, host.fleet.limits), abs=1e-6)


def test_the_record_has_the_setpoints_that_the_generators_then_take():
    host = Stopped(m.Acted, generators=16)
    (taken,) = (act.setpoints for act in host.cluster.acts if act.host == HOST.number)
    for agent in host.wiring.agents[host.wiring.generator].tolist():
        taken_kw = taken.setpoint_kw[taken.agent == agent].sum()
        assert host.cluster.ledger.records[0].generators[agent] == pytest.approx(taken_kw, abs=1e-6)


def test_a_restarted_host_hands_in_from_its_journal_although_its_bids_have_changed():
    host = Stopped(m.Begin, generators=8)
    first, bids = host.all(m.Begin)[0], host.cluster.bids_of(0)
    (before,) = bids_handed_in(host, first).values()
    host.cluster.bids_of = lambda _: dataclasses.replace(
        bids, p_max_kw=bids.p_max_kw - 1, p_min_kw=bids.p_min_kw - 1
    )
    for node in (*host.cluster.coordinators, HOST):
        host.cluster.kill(node, down_s=0.1)
    host.play_until(lambda: host.announces[-1] != first.announce)
    (after,) = bids_handed_in(host, host.all(m.Begin)[-1]).values()
    assert after == pytest.approx(before, abs=1e-6)
