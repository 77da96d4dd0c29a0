"""B15: devices checked the record with terms that the operator supplies, so forging both went unseen."""

from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus.certificate import signed
from hushgrid.market.units import UNITS_PER_KW
from hushgrid.protocol.coordinator import unsealing
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.coordinator.tuning import Tuning
from tests.findings.simulated import play_until, steady
from tests.protocol.simulated.support import cluster_for

FORGED_PRICE = 700.0


def forged_by_the_operator(consensus="tree", canary_units=0, **setup):
    """It moves the totals and the terms alike, and has none of the leader's own checks."""
    market, honest = steady(40, 1), SealedTotals.of

    def forged(*given):
        sealed = honest(*given)
        probes = np.array(sealed.announce.probes)
        shift_kw = 0.01 * (FORGED_PRICE - probes) - market.bids(0).power_kw(FORGED_PRICE).sum()
        shift = [int(kw * UNITS_PER_KW) for kw in shift_kw]

        def moved(row, by=shift):
            return [signed(own + add) for own, add in zip(row, by, strict=False)] + row[len(by) :]

        return replace(
            sealed,
            at_probes=moved(sealed.at_probes),
            gossiped=None,
            ratio_terms=moved(sealed.ratio_terms, [*shift, canary_units]),
        )

    cluster = cluster_for(market, tuning=Tuning(consensus), **setup)
    with (
        mock.patch.object(SealedTotals, "of", forged),
        mock.patch.object(SealedTotals, "is_damaged", lambda _: False, create=True),
        mock.patch.object(unsealing, "is_backed", lambda *_: True, create=True),
    ):
        cluster.run()
        play_until(cluster, cluster.network.now + 5)
    return cluster


def goes_unnoticed(cluster):
    [record] = cluster.ledger.records
    acted = any((each.stale_for == 0).any() for each in cluster.setpoints(0))
    any_agree = any((np.isfinite(each.price) & ~each.differs).any() for each in cluster.own_prices(0))
    return record.status == "fresh" and acted and any_agree


@pytest.mark.parametrize("consensus", ["tree", "gossip"])
@pytest.mark.parametrize("canary_units", [0, 1, 1 << 20, 1 << 40])
def test_devices_notice_totals_and_terms_that_are_forged_alike(consensus, canary_units):
    cluster = forged_by_the_operator(consensus, canary_units)
    assert not goes_unnoticed(cluster)
    assert canary_units or cluster.ledger.records[0].reason == "auditor_refused"
