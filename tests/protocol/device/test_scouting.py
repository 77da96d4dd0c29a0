"""What real hosts put into each pass, worked out from every message that they sent."""

import numpy as np
import pytest

from hushgrid.consensus.masks import scouting_spread_kw
from hushgrid.market.units import UNITS_PER_KW, Floats
from hushgrid.protocol import messages as m
from hushgrid_testbed.transcripts.decoding import decode_pass
from tests.protocol.device.support import HOMES, Stopped


def noise_kw(host: Stopped, announce: m.Announce) -> Floats:
    """Each agent's input less what its bid alone gives, by agent: at each probe, and then its size."""
    entries = [entry for entry in host.entries if entry.pass_id == announce.pass_id]
    inputs = decode_pass(host.fleet, entries).inputs
    bids = host.cluster.bids_of(0).responses(inputs.agent, np.array(announce.probes), host.fleet.limits)
    size = np.maximum(bids[:, -1], 0) if announce.exact else np.abs(bids[:, len(announce.probes) // 2])
    noiseless = np.column_stack([bids, size])
    return (inputs.values[:, : noiseless.shape[1]] - noiseless) / UNITS_PER_KW


def test_homes_add_noise_to_a_scouting_pass_and_none_to_the_exact_one() -> None:
    host = Stopped(m.Commit)
    scouting, *_, exact = host.all(m.Announce)
    assert exact.exact and not scouting.exact
    homes_kw, generators_kw = np.split(noise_kw(host, scouting), [HOMES])
    assert homes_kw.std(axis=0) == pytest.approx(scouting_spread_kw(homes=1), rel=0.3)
    assert not generators_kw[:, :-1].any()
    assert not noise_kw(host, exact).any()
