"""A supplier's events go by the cooperative's hours, also on the days when its clocks change."""

import pytest

from hushgrid.console.events.ven import Ven
from hushgrid.console.settings import VenConfig
from hushgrid.fleet.directory.charter import Charter
from hushgrid.market.events import Programme
from hushgrid.market.timetable import Timetable
from hushgrid.system.calendar import Calendar
from tests.console.posting import gate
from tests.console.support import Site, give_directory
from tests.console.vtn import serving_vtn, supplier_event
from tests.zones import ZONES, clock_at, moment

CHANGES = "04-05", "03-08", "03-29", "10-04", "11-01", "10-25"


@pytest.mark.parametrize(("zone", "day"), [*zip(2 * ZONES, CHANGES, strict=True)])
def test_an_event_across_the_change_and_one_after_it_keep_their_times(tmp_path, monkeypatch, zone, day):
    starts = [moment(f"2026-{day}T{hour}:00", zone) for hour in ("00", "17")]
    monkeypatch.setattr(Charter, "calendar", Calendar(zone))
    site = Site(tmp_path, Timetable(first_gate_at=starts[0] - 35 * 60))
    give_directory(tmp_path, programme=Programme(400.0, events_a_month=2))
    with serving_vtn() as vtn, clock_at(site.timetable.first_gate_at - 1):
        vtn.events = [supplier_event(each, 3600, *[3000] * 4) for each in starts]
        Ven(board := site.board(), VenConfig(**vtn.settings, guard_kw=5000.0), tmp_path).poll()
        assert not board.ven_failures
        called = [[*map(site.timetable.gate_at, event[:2])] for event in gate(site).events]
    assert called == [[each, each + 4 * 3600] for each in starts]
