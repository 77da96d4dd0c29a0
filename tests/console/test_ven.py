"""A supplier's OpenADR 3 events are fetched, read and followed."""

from datetime import UTC, datetime

import msgspec
import pytest

from hushgrid.console.controls import post_of
from hushgrid.console.events.ven import BY, Ven
from hushgrid.console.settings import VenConfig, parse_http
from hushgrid.ledger.export import from_jsonl, jsonl_lines
from hushgrid.market.controls import Order
from hushgrid.market.events import Call
from hushgrid.market.outlook import HOUR
from hushgrid.protocol.record import FIELDS
from hushgrid.system.errors import BadInput
from tests.console.posting import alarms, gate, post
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
    assert len(rig.site.posted().orders) == 3
    assert rig.recorded() == [(12, 13, 1)]


def test_a_ven_with_an_older_answer_does_not_undo_what_another_has_posted(rig, monkeypatch):
    slow, rig.ven = rig.ven, rig.new_ven()

    def held_up():
        rig.recorded(rig.event(6, 2000))
        return [rig.event(6, 3000)]

    monkeypatch.setattr(slow._supplier, "events", held_up)
    slow.poll()
    assert len(rig.site.posted().orders) == 1 and gate(rig.site).events[0].cap_kw == 2000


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
        (rig.event(6, 3000, step_s=1800), "whole hours"),
        (rig.event(6, -5), "from 0 to the guard"),
        (rig.event(6, 1, kind="SIMPLE"), "needs `cap_kw`"),
        (rig.event(6, 1, kind="DISPATCH_SETPOINT"), "asks for DISPATCH_SETPOINT"),
        (rig.event(6, 3, payloadDescriptors=in_mw), "in MW"),
        (rig.event(6, "lots"), "valid number"),
        (rig.event(6, 3000) | {"duration": "P9999Y"}, "from 1 to 3 hours"),
        (rig.event(6, 3000, step_s=1) | {"duration": "P9999Y"}, "repeats"),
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


def test_a_mistyped_program_cancels_no_event_that_the_supplier_still_lists(rig):
    events = rig.event(6, 3000), rig.event(9, 3000)
    assert len(rig.recorded(*events)) == 2
    rig.ven = rig.new_ven(program_id="mistyped")
    assert rig.recorded(events[0]) == [(6, 7, 3000)] and "lists no program mistyped" in rig.alarm
    rig.ven = rig.new_ven()
    assert rig.recorded(events[0]) == [(6, 7, 3000)] and not rig.alarm


def test_a_deleted_event_goes_although_another_is_not_understood(rig):
    other = rig.event(50, 50, kind="EXPORT_CAPACITY_LIMIT")
    assert rig.recorded(rig.event(6, 3000), other) == [(6, 7, 3000)]
    assert rig.recorded(other) == [] and "EXPORT_CAPACITY_LIMIT" in rig.alarm


def test_the_import_limit_of_an_event_that_also_limits_export_is_kept_with_an_alarm(rig):
    event = rig.event(6, 3000)
    event["intervals"][0]["payloads"].append({"type": "EXPORT_CAPACITY_LIMIT", "values": [50]})
    assert rig.recorded(event) == [(6, 7, 3000)] and "EXPORT_CAPACITY_LIMIT" in rig.alarm


def test_a_short_page_is_not_the_last(rig):
    rig.vtn.page, prices = 20, [rig.event(hour, 0.3, kind="PRICE") for hour in range(10, 34)]
    assert rig.recorded(*prices, rig.event(6, 3000)) == [(6, 7, 3000)]


def test_an_event_that_one_reading_misses_is_not_taken_for_withdrawn(rig, monkeypatch):
    rig.recorded(event := rig.event(6, 3000))
    monkeypatch.setattr(rig.ven._supplier, "events", iter([[], [event]]).__next__)
    assert rig.recorded(event) == [(6, 7, 3000)]


def test_an_answer_that_takes_too_long_in_all_raises_an_alarm_though_no_read_times_out(rig, monkeypatch):
    monkeypatch.setattr("hushgrid.console.events.supplier._PATIENCE_S", 0.01)
    rig.vtn.pause_s = 0.05
    assert rig.recorded(rig.event(6, 3000)) == [] and "to answer" in rig.alarm


def test_several_values_share_their_interval(rig):
    rig.ven, event = rig.new_ven(cap_kw=2000.0), rig.event(6, 0, step_s=3 * 3600, kind="SIMPLE")
    event["intervals"][0]["payloads"][0]["values"] = [0, 1, 0]
    assert rig.recorded(event) == [(7, 8, 2000)]


@pytest.mark.parametrize("start", ["0001-01-01", "0001-01-01T00:00:00", "0001-01-01T00:00:00Z"])
def test_an_interval_of_the_year_one_starts_with_its_event_or_after_the_one_before(rig, start):
    event = rig.event(6, 3000, 1000, 2000)
    for interval in event["intervals"]:
        interval["intervalPeriod"] = {"start": start, "duration": "PT1H"}
    assert rig.recorded(event) == [(6, 9, 1000)] and not rig.alarm


@pytest.mark.parametrize("duration", ["PT1H", "P9999Y"])
def test_an_event_for_now_raises_an_alarm(rig, duration):
    now = {"intervalPeriod": {"start": "0001-01-01T00:00:00Z", "duration": duration}}
    assert rig.recorded(rig.event(6, 3000) | now) == [] and '"now"' in rig.alarm
    now["createdDateTime"] = datetime.fromtimestamp(rig.site.timetable.gate_at(0), UTC).isoformat()
    assert rig.recorded(rig.event(6, 3000) | now) == [] and "it has begun" in rig.alarm


def test_a_day_that_has_been_repeating_for_a_year_is_called_as_often_as_the_programme_allows(rig):
    daily = rig.event(-365 * 24, *[9e9] * 6, 3000, *[9e9] * 17) | {"duration": "P9999Y"}
    assert rig.recorded(daily)[:3] == [(6, 7, 3000), (30, 31, 3000), (54, 55, 3000)]
    assert "3 a month" in rig.alarm


def test_the_lower_number_has_priority_and_none_comes_last(rig):
    plain, planned = rig.event(6, 500, 500, id="plain"), rig.event(6, 1000, 1000, id="planned", priority=10)
    assert rig.recorded(plain, planned) == [(6, 8, 1000)]
    assert rig.recorded(plain, planned, rig.event(6, 4000, 9e9, priority=0)) == [(6, 7, 4000)]


def test_the_programs_unit_holds_unless_the_event_gives_its_own(rig):
    limit = {"payloadType": "IMPORT_CAPACITY_LIMIT"}
    rig.vtn.program["payloadDescriptors"] = [limit | {"units": "PERCENT"}]
    assert rig.recorded(rig.event(6, 80)) == [] and "in PERCENT" in rig.alarm
    rig.vtn.program = None
    assert rig.recorded(rig.event(6, 80)) == [] and "in PERCENT" in rig.alarm
    assert rig.recorded(rig.event(6, 80, payloadDescriptors=[limit | {"units": "KW"}])) == [(6, 7, 80)]


@pytest.mark.parametrize("shown", [None, {"id": "another"}])
def test_a_limit_is_not_taken_for_kw_if_its_program_was_never_seen(rig, shown):
    rig.vtn.program = shown
    assert rig.recorded(rig.event(6, 80)) == [] and "limit_unit" in rig.alarm
    rig.ven = rig.new_ven(limit_unit="KW")
    assert rig.recorded(rig.event(6, 80)) == [(6, 7, 80)] and not rig.alarm
    rig.ven = rig.new_ven()
    assert rig.recorded(rig.event(6, 70)) == [(6, 7, 80)] and "limit_unit" in rig.alarm


def test_the_configs_unit_overrules_no_program(rig):
    rig.vtn.program["payloadDescriptors"] = [{"payloadType": "IMPORT_CAPACITY_LIMIT", "units": "PERCENT"}]
    rig.ven = rig.new_ven(limit_unit="KW")
    assert rig.recorded(rig.event(6, 80)) == [] and "in PERCENT" in rig.alarm


@pytest.mark.parametrize("status", [200, 400, 500])
def test_a_token_is_renewed_however_its_end_is_answered(rig, status):
    rig.recorded()
    rig.vtn.token, rig.vtn.expired = "the first has expired", status
    assert rig.recorded(rig.event(6, 3000)) == [(6, 7, 3000)]


@pytest.mark.slow
@pytest.mark.parametrize("is_disk_lost", [True, False])
def test_the_records_alone_say_what_is_the_suppliers_and_what_an_operator_changed(rig, is_disk_lost):
    site, kept = rig.site, rig.event(6, 3000)
    rig.recorded(kept, rig.event(9, 3000))
    client = site.client(rig.board)
    hour = {"starts_at": site.timetable.gate_at(6 * HOUR), "ends_at": site.timetable.gate_at(7 * HOUR)}
    assert client.post("/api/events", json=hour | {"cap_kw": 3500, "guard_kw": 5000}).is_success
    gate(site)
    if is_disk_lost:
        site.lose_posts()
    else:
        for _ in range(100):
            assert client.post("/api/controls/terms", json={"target_kw": 5500}).is_success
        gate(site)
    assert not any(order.by == BY for order in site.posted().orders)
    assert Rig(site, rig.vtn).recorded(kept) == [(6, 7, 3500)]


@pytest.mark.parametrize("fails_at_first", [False, True])
def test_the_calls_of_an_earlier_release_are_taken_over_with_an_operators_changes(
    rig, monkeypatch, fails_at_first
):
    calls = [Order(BY, 1.0, call=Call(hour * HOUR, (hour + 1) * HOUR, 3000.0, 5000.0)) for hour in (3, 6, 9)]
    lowered = calls[1].call._replace(cap_kw=2000.0)
    now, head = rig.board.records.clock.now(), rig.site.ledger.head()
    for order in *calls, Order("ana", 1.0, cancel=3 * HOUR), Order("ana", 1.0, call=lowered):
        dated = msgspec.structs.replace(order, at=now)
        rig.board.posts.add(lambda posted, dated=dated: post_of(rig.board, dated, posted, head))
    assert len(gate(rig.site).events) == 2
    if fails_at_first:
        with monkeypatch.context() as no_program:
            no_program.setattr(rig.ven, "_units", lambda: None)
            assert rig.recorded(*(rig.event(hour, 3000) for hour in (3, 6, 9))) == [
                (6, 7, 2000),
                (9, 10, 3000),
            ]
    assert rig.recorded(rig.event(3, 3000), rig.event(6, 3000)) == [(6, 7, 2000)]


def test_a_record_has_the_suppliers_requests_in_a_further_field_and_is_exported_whole(rig):
    rig.recorded(rig.event(6, 3000))
    record = rig.site.ledger.head()
    header = msgspec.msgpack.decode(record.header)
    assert header[FIELDS[6].index("controls")].keys() == {"changes", "generators_out", "terms", "events"}
    assert header[-1][0] == "supplier" and record.controls.supplier.requests
    assert list(from_jsonl(jsonl_lines([record]))) == [record]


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


def test_a_cap_is_held_against_the_limit_in_force_and_stands_if_that_is_lowered(rig):
    post(rig.site, ("terms", {"limit_kw": 12_000}))
    assert rig.recorded(event := rig.event(6, 9000)) == [(6, 7, 9000)]
    post(rig.site, ("terms", {"limit_kw": 7000}))
    assert rig.recorded(event, rig.event(9, 7500)) == [(6, 7, 9000)]
    for cap_kw in 8500, 7200, 7800:
        assert rig.recorded(rig.event(6, cap_kw)) == [(6, 7, cap_kw)]
    assert rig.recorded(rig.event(6, 8000)) == []


@pytest.mark.parametrize("is_added", [False, True])
def test_a_cancellation_stands_when_another_event_goes_or_comes(rig, is_added):
    own, other = rig.event(30, 200, 200), rig.event(31, 100)
    assert rig.recorded(own, *[other] * (not is_added))
    assert rig.site.client(rig.site.board()).delete(f"/api/events/{30 * HOUR}").is_success
    gate(rig.site)
    assert rig.recorded(own, *[other] * is_added) == [(31, 32, 100)] * is_added


@pytest.mark.parametrize("is_lifted_first", [True, False])
@pytest.mark.parametrize("edit", ["too far ahead", "in MW"])
def test_a_lift_holds_over_an_event_whose_edit_is_not_taken(rig, edit, is_lifted_first):
    low, lift = rig.event(30, 100, id="low", priority=5), rig.event(30, 9e9, id="lift", priority=0)
    rig.recorded(low, *[lift] * is_lifted_first)
    in_mw = {"payloadDescriptors": [{"payloadType": "IMPORT_CAPACITY_LIMIT", "units": "MW"}]}
    edited = low | in_mw if edit == "in MW" else rig.event(35 * 24, 100, id="low", priority=5)
    assert rig.recorded(edited, lift) == [] and "low" in rig.alarm
    orders = rig.site.posted().orders
    assert rig.recorded(edited, lift) == [] and rig.site.posted().orders == orders


def test_a_full_page_that_ignores_skip_withdraws_nothing_and_says_why(rig, monkeypatch):
    rig.recorded(rig.event(6, 3000))
    page = [rig.event(hour, 0.3, kind="PRICE") for hour in range(50)]
    monkeypatch.setattr(rig.ven._supplier, "_page", lambda *_: page)
    assert rig.recorded() == [(6, 7, 3000)] and "ignores `skip`" in rig.alarm
