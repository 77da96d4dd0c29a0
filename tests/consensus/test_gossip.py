"""Gossip conserves mass on a bad network, and every host's ratio gives the total."""

from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from hushgrid.consensus.gossip import WEIGHT_A_HOST, PushSum
from hushgrid.consensus.ratio import TOLERANCE_KW, Mass, own_totals_kw, public_terms
from hushgrid.market.units import MAX_FLEET_KW
from hushgrid.proof import UNITS_PER_KW
from tests.consensus.support import Cell, examples, seeds


def gossiped(cell, draw, rounds, fanout, loss):
    """Messages are lost, repeated and reordered. Returns the hosts, and each edge's last message."""
    hosts = {
        host: PushSum(Mass.of(cell.rows[host], (0, 1), WEIGHT_A_HOST), role.out, role.into, fanout)
        for host, role in cell.plan.roles.items()
    }
    last, under_way = {}, []
    for number in range(rounds):
        for src, host in hosts.items():
            for dst, next_round, running_sum in host.play():
                last[src, dst] = dst, (src, number, next_round, Mass.read(running_sum.to_bytes()))
                under_way += [last[src, dst]] * draw.randint(1, 2) * (draw.random() >= loss)
        draw.shuffle(under_way)
        while len(under_way) > len(hosts):
            dst, message = under_way.pop()
            hosts[dst].hear(*message)
    return hosts, last.values()


@examples
@given(seeds, st.integers(2, 12), st.integers(1, 12), st.integers(1, 4), st.floats(0, 1))
def test_no_mass_is_made_or_lost(seed, homes, rounds, fanout, loss):
    cell = Cell(homes, seed)
    hosts, last = gossiped(cell, Random(seed), rounds, fanout, loss)
    for dst, message in last:
        hosts[dst].hear(*message)
    total = Mass.of(cell.total(range(homes)), (0, 1), homes * WEIGHT_A_HOST)
    assert Mass.sum(host._mass for host in hosts.values()) == total


@pytest.mark.parametrize("loss", [0.0, 0.2])
def test_every_hosts_ratio_converges_on_the_total(loss):
    cell = Cell(12, 1)
    hosts, _ = gossiped(cell, Random(1), 400, 2, loss)
    for host in hosts.values():
        assert abs(host.total(12).low - cell.total(range(12)).cell(0)) < TOLERANCE_KW * UNITS_PER_KW


@given(st.integers(-int(MAX_FLEET_KW), int(MAX_FLEET_KW)), st.integers(-(2**126), 2**126))
def test_the_records_terms_take_any_seals_off_any_total(total_kw, seals):
    sealed = Mass(seals + total_kw * UNITS_PER_KW, -seals - total_kw * UNITS_PER_KW, 5)
    assert own_totals_kw(sealed, public_terms(Mass(seals, -seals, 5))) == (total_kw, -total_kw)
