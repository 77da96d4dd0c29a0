"""A supplier's OpenADR 3 events become the same orders that an operator posts."""

import pytest

from hushgrid.console.events.ven import Ven
from hushgrid.console.settings import VenConfig, parse_http
from hushgrid.market.outlook import HOUR
from hushgrid.system.errors import BadInput
from tests.console.posting import alarms, gate
from tests.console.vtn import serving_vtn, supplier_event


class Rig:
    def __init__(self, site, vtn):
        self.site, self.vtn, self.board = site, vtn, site.board()
        self.ven = self.new_ven()

    def new_ven(self, **settings):
        config = VenConfig(**self.vtn.settings | {"guard_kw": 5000.0} | settings)
        return Ven(self.board, config, self.site.config_file.parent)

    def event(self, hour, *values, step_s=3600, **more):
        return supplier_event(self.site.timetable.gate_at(hour * HOUR), step_s, *values, **more)

    def recorded(self, *events):
        """Returns each event's hours and cap, after the supplier has listed these and a gate has passed."""
        self.vtn.events = list(events)
        self.ven.poll()
        controls = gate(self.site)
        return [
            (each.first // HOUR, each.end // HOUR, each.cap_kw)
            for each in (controls.events if controls else ())
        ]

    @property
    def alarm(self):
        return alarms(self.site, self.board).get("ven_failing", "")


@pytest.fixture
def rig(event_site):
    with serving_vtn() as vtn:
        yield Rig(event_site, vtn)


def test_an_event_is_followed_as_the_supplier_changes_moves_and_deletes_it(rig):
    assert rig.recorded(rig.event(6, 3000, 3000)) == [(6, 8, 3000)]
    assert rig.site.ledger.head().controls.changes[0].by == "the supplier"
    rig.vtn.token = "the first has expired"
    assert rig.recorded(rig.event(6, 3000, 2500)) == [(6, 8, 2500)]
    assert rig.recorded(rig.event(6, 3000)) == [(6, 7, 3000)]
    assert rig.recorded(rig.event(7, 3000)) == [(7, 8, 3000)]
    assert rig.recorded() == []
    assert not rig.alarm


def test_the_usual_ways_to_write_an_event_are_read(rig):
    rig.ven = rig.new_ven(cap_kw=2000.0)
    prices = [rig.event(hour, 0.3, kind="PRICE") for hour in range(120)]
    assert rig.recorded(*prices, rig.event(5, 0, 1, 3, 0, kind="SIMPLE")) == [(6, 8, 2000)]
    assert rig.recorded(rig.event(6, *[3000] * 4, 9e9, step_s=900), rig.event(7, 3000)) == [(6, 8, 3000)]
    assert rig.recorded(rig.event(6, 3000, duration="PT3H"), rig.event(-9, 1)) == [(6, 9, 3000)]
    assert rig.recorded(rig.event(6, 3000, intervalPeriod={"start": "0001-01-01", "duration": "PT0S"})) == []
    assert not rig.alarm


def test_a_second_or_restarted_ven_repeats_nothing_and_leaves_what_an_operator_did(rig):
    events = rig.event(6, 3000), rig.event(9, 3000)
    assert len(rig.recorded(*events)) == 2
    client = rig.site.client(rig.board)
    own = {"starts_at": rig.site.timetable.gate_at(144), "ends_at": rig.site.timetable.gate_at(156)}
    assert client.post("/api/events", json=own | {"cap_kw": 1, "guard_kw": 2}).is_success
    assert client.delete(f"/api/events/{6 * HOUR}").is_success
    rig.ven = rig.new_ven(guard_kw=5500.0)
    assert rig.recorded(*events) == [(9, 10, 3000), (12, 13, 1)]
    assert len(rig.site.posted().orders) == 4
    assert rig.recorded() == [(12, 13, 1)]


def test_a_ven_with_an_older_answer_does_not_undo_what_another_has_posted(rig, monkeypatch):
    slow, rig.ven = rig.ven, rig.new_ven()

    def held_up():
        rig.recorded(rig.event(6, 2000))
        return [rig.event(6, 3000)]

    monkeypatch.setattr(slow._supplier, "events", held_up)
    slow.poll()
    assert [order.call.cap_kw for order in rig.site.posted().orders] == [2000]


def test_a_call_that_no_record_listed_is_made_again(rig):
    rig.vtn.events = [event := rig.event(6, 3000)]
    rig.ven.poll()
    rig.site.commit(3)
    rig.site.refresh(rig.board)
    assert rig.recorded(event) == [(6, 7, 3000)]


def test_an_event_that_cannot_be_called_raises_an_alarm_and_the_others_go_ahead(rig):
    good, in_mw = rig.event(2, 3000), [{"payloadType": "IMPORT_CAPACITY_LIMIT", "units": "MW"}]
    for wrong, said in (
        (rig.event(6, *[3000] * 5), "from 1 to 3 hours, not 5"),
        (rig.event(6, 3000, step_s=1800), "on the hour"),
        (rig.event(6, -5), "from 0 to the guard"),
        (rig.event(6, 1, kind="SIMPLE"), "needs `cap_kw`"),
        (rig.event(6, 1, kind="DISPATCH_SETPOINT"), "asks for DISPATCH_SETPOINT"),
        (rig.event(6, 3, payloadDescriptors=in_mw), "in MW"),
        (rig.event(6, "lots"), "valid number"),
        (rig.event(6, 3000) | {"duration": "P9999Y"}, "repeats"),
        (rig.event(6, 3000) | {"intervalPeriod": {"duration": "PT1H"}}, "valid datetime"),
    ):
        assert rig.recorded(wrong, good) == [(2, 3, 3000)]
        assert said in rig.alarm
    rig.recorded(good)
    assert not rig.alarm


def test_a_supplier_that_fails_or_cannot_be_understood_cancels_nothing(rig):
    assert rig.recorded(rig.event(6, 3000)) == [(6, 7, 3000)]
    assert rig.recorded(rig.event(6, "lots")) == [(6, 7, 3000)]
    rig.vtn.status = 503
    assert rig.recorded() == [(6, 7, 3000)] and "/v3/events answers 503" in rig.alarm
    rig.ven = rig.new_ven(client_secret="wrong")
    assert rig.recorded() == [(6, 7, 3000)] and "/v3/auth/token answers 401" in rig.alarm


def test_the_secret_is_never_sent_in_the_clear(tmp_path):
    ven = {
        "url": "http://vtn.example/v3",
        "client_id": "a",
        "client_secret": "b",
        "program_id": "c",
        "guard_kw": 1,
    }
    with pytest.raises(BadInput, match="must begin with https://"):
        parse_http({"ven": ven}, tmp_path)
