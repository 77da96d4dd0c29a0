"""A journal that release 2374d0c wrote opens whole.

It is host 0's in a `Street`. Interval 0 was fresh, and the records of 1 to 3 came together after an outage.
Interval 4 was fresh, with the generator at 36 kW. The host then booted, and held through intervals 5 and 6,
cut to 5 kW. The journal has grants too, and empty lists of passes for those two gates.
"""

import tarfile
from pathlib import Path

import pytest

from hushgrid.protocol import messages as m
from hushgrid.protocol.device.jobs import ConfirmHead, Hold
from hushgrid.protocol.device.steering import OVER
from hushgrid.protocol.record import parse_record
from hushgrid.services.host.journal import FileJournal
from hushgrid_testbed.simulator.stores import VirtualEquipment
from tests.services.host.one_street import GENERATOR, HOME, Street, output_kw
from tests.services.host.support import worker_of

HEAD = "e301fd803afe6230ed96d10be36fe81113ee3391fca8081bacbe459266c2c1d4"


@pytest.mark.parametrize("power_was_lost", [False, True])
def test_it_gives_back_its_records_and_bids_and_holds_on_as_it_was(monkeypatch, tmp_path, power_was_lost):
    with tarfile.open(Path(__file__).with_name("data") / "journal-2374d0c.tar.gz") as archive:
        archive.extractall(tmp_path)
    if power_was_lost:  # the newest entries have only their drafts
        for name in ("record/4", "setpoints/4", "holds/5"):
            (tmp_path / "journal" / name).unlink()
    street = Street(monkeypatch)
    cluster, agents = street.cluster, street.cluster.setup.fleet.agents_of(0)
    equipment = VirtualEquipment(0, cluster.bids_of, cluster.ledger, cluster.acts, lambda _: None)
    bidding, store = worker_of(FileJournal(tmp_path / "journal", None), equipment, cluster.setup.fleet)

    recovered = store.recover(agents[:1], cluster.setup.timetable)
    assert (recovered.head.hash, {each.interval for each in recovered.passes}) == (HEAD, {4})
    account = store.account(m.Summon(0, 1, records_through=4))
    records = sorted(map(parse_record, account.records), key=lambda record: record.interval)
    assert [record.status for record in records] == ["fresh", "stale", "stale", "stale", "fresh"]
    assert {*agents.tolist()} <= {*account.followed.tolist()}
    assert all(len(bidding.saved(interval).sound.agent) == 6 for interval in range(5))

    assert store.confirm(ConfirmHead(HEAD, OVER, agents))
    store.hold(Hold(7, agents, 7))
    assert (output_kw(street), street.stale_for(GENERATOR)) == (5, {3})
    assert street.told_kw(HOME) == {"base": 1, "battery": -5, "car": 0}
    assert store.account(None).damaged == 0 and not (tmp_path / "journal/set-aside").exists()
