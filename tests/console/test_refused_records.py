"""No record that devices would refuse is committed, and OpenADR marks one that they do refuse."""

import pytest
from msgspec.structs import replace

from hushgrid.protocol import messages as m
from hushgrid.protocol.coordinator import leader
from tests.console.support import Site
from tests.protocol.simulated.support import cluster_for
from tests.protocol.support import steady


@pytest.mark.parametrize(
    "bug", [{"fill": 2.0}, {"homes_kw": 1e6}, {"bound_kw": 1e9}, {"total_lo_kw": -1.0}], ids=str
)
def test_a_leader_commits_no_record_that_contradicts_itself(monkeypatch, bug):
    honest = leader.record_of

    def faulty(*arguments):
        record = honest(*arguments)
        return replace(record, **bug) if (record.interval, record.status) == (1, "fresh") else record

    monkeypatch.setattr(leader, "record_of", faulty)
    cluster = cluster_for(steady(40, 3))
    cluster.run()
    first, second, _ = records = cluster.ledger.records
    assert [record.reason for record in records] == [None, "no_certificate", None]
    assert (second.price, second.generators, second.fill) == (first.price, first.generators, None)


def test_openadr_marks_the_price_in_force_while_devices_refuse_it(tmp_path):
    site = Site(tmp_path)
    site.commit(2)
    board = site.board()

    def marks(path):
        found = site.client(board).get(f"/openadr3/events{path}").json()
        events = found if isinstance(found, list) else [found]
        return [[each["values"] for each in event["intervals"][0]["payloads"][1:]] for event in events]

    site.report()
    assert marks("") == [[], []]
    site.report(price_checks=m.PriceChecks(1, holding={3: "wrong_fill"}))
    assert marks("") == [[["record_refused"]], []]
    assert marks("/interval-1") == marks("?active=true") == [[["record_refused"]]]
