"""B15: devices check the record with terms that the operator supplies, so forging both goes unseen."""

from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.consensus.certificate import signed
from hushgrid.market.units import UNITS_PER_KW
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from tests.findings.simulated import play_until, steady
from tests.protocol.simulated.support import cluster_for

FORGED_PRICE = 700.0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="B15: the operator supplies the terms")
def test_devices_notice_totals_and_terms_that_are_forged_alike():
    market, honest = steady(40, 1), SealedTotals.of

    def forged(*given):
        sealed = honest(*given)
        probes = np.array(sealed.announce.probes)
        shift_kw = 0.01 * (FORGED_PRICE - probes) - market.bids(0).power_kw(FORGED_PRICE).sum()
        shift = [int(kw * UNITS_PER_KW) for kw in shift_kw]

        def moved(row):
            return [signed(own + add) for own, add in zip(row, shift, strict=False)] + row[len(shift) :]

        return replace(sealed, at_probes=moved(sealed.at_probes), ratio_terms=moved(sealed.ratio_terms))

    cluster = cluster_for(market)
    with mock.patch.object(SealedTotals, "of", forged):
        cluster.run()
        play_until(cluster, cluster.network.now + 5)
    [record] = cluster.ledger.records
    acted = any((each.stale_for == 0).any() for each in cluster.setpoints(0))
    all_agree = all((each.price == record.price).all() for each in cluster.own_prices(0))
    assert not (record.price == pytest.approx(FORGED_PRICE, rel=0.01) and acted and all_agree)
