"""What a gateway bids at any price passes its envelope and is counted, and its owner is told."""

import numpy as np
import pytest

from hushgrid.authority.deployment import opened
from hushgrid.market.bids import Bids, Row
from hushgrid.market.terms import HomeTerms
from hushgrid.services.host.past_envelopes import past_envelopes
from hushgrid_testbed.scenario.markets import Market
from tests.authority.enrolled import BID_HEADER
from tests.devices.site import CHEAP, Site
from tests.protocol.simulated.support import cluster_for
from tests.support import eventually


@pytest.mark.parametrize(
    ("rows", "fee", "said"),
    [
        ([("ev", 7, 7, 0, 0), ("pump", 3, 0, 50, 90)], 0, "envelope of 4 kW: its devices draw 7 kW"),
        ([("solar", -5, -5, 0, 0)], 0, "envelope of 2 kW: its devices give 5 kW"),
        ([("solar", -3, -3, 0, 0), ("tank (on or off)", 9, 0, 50, 50)], 0, "its devices give 3 kW"),
        ([("ev", 7, 0, 1050, 1050)], 0, "draw 7 kW"),
        ([("ev", 7, 0, 1050, 1050)], 100, None),
        ([("ev", 7, 7, 0, 0), ("battery", 0, -5, 100, 200)], 0, None),
        ([("base", 9, 9, 0, 0), ("ev", 7, 4, 20, 20)], 0, None),
        ([("ev", 7, 7, 0, 0), ("base", 1, 1, np.nan, 0)], 0, None),
    ],
)
def test_only_a_home_that_passes_its_envelope_at_every_price_is_told(rows, fee, said):
    bids = Bids.from_rows([Row(0, "ev", 9, 9, 0, 0), *(Row(1, *row) for row in rows)])
    terms = HomeTerms(fee=fee).with_envelopes(np.array([np.inf, 4]), np.array([np.inf, 2]))
    found = past_envelopes(bids, terms, (-500, 1000))
    assert list(found) == ([1] if said else []) and (not said or said in found[1])


class SiteWithAnEnvelope(Site):
    def _enrol(self, price):
        super()._enrol(price)
        with opened(self.folder / "grid") as deployment:  # the command would wait for midnight
            terms = HomeTerms(deployment.register.directory.fleet.version + 1)
            deployment.register.hosts.set_terms([terms.with_envelopes(np.full(1, 4.0), np.full(1, 4.0))])
            deployment.save("terms", "")

    def bid(self, *rows):
        folder = self._nodes / "host-0/bids"
        (folder / "new").write_text(
            "\n".join([BID_HEADER, *(f"{n},base,2,2,0,0" for n in range(5)), *rows, ""])
        )
        (folder / "new").replace(folder / "bids.csv")
        return folder / "problems.txt"


@pytest.mark.processes
def test_a_real_gateway_is_scheduled_at_its_duty_and_no_more_and_is_told_until_it_fits(tmp_path):
    with SiteWithAnEnvelope(tmp_path) as site:
        site.start(CHEAP, "")
        problems = site.bid("0,ev,7,7,0,0", "0,pump,3,0,50,90")
        site.expect(0.5 + 7)
        assert "agent 0 passes its envelope of 4 kW: its devices draw 7 kW" in problems.read_text()
        assert (tmp_path / "host.log").read_text().count("beyond their envelopes") == 1
        site.bid("0,ev,3,3,0,0", "0,pump,3,0,50,90")
        site.expect(0.5 + 4)
        eventually(lambda: not problems.exists())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a host can't cut what is bid at any price")
def test_a_gateways_home_keeps_its_envelope_whatever_it_bids():
    rows = [Row(0, "unit", 0, -50, 0, 100), Row(1, "ev", 7, 7, 0, 0)]
    rows += [Row(home, "base", 1, 1, 0, 0) for home in range(2, 8)]
    terms = HomeTerms().with_envelopes(*[np.where(np.arange(8) == 1, 4.0, np.inf)] * 2)
    cluster = cluster_for(Market(("generator",) + ("home",) * 7, [rows]), fleet={"terms": (terms,)})
    cluster.run()
    assert sum(each.setpoint_kw[each.agent == 1].sum() for each in cluster.setpoints(0)) <= 4
