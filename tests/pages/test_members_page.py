"""The members' page, from a record and the auditor's warnings."""

import re
import subprocess
import sys
from types import SimpleNamespace
from typing import get_args, get_type_hints

import pytest

from hushgrid.authority.register import Register
from hushgrid.console.members.page import WARNINGS, members_page
from hushgrid.console.members.public import PublicPage
from hushgrid.fleet.directory.charter import Charter, Fee
from hushgrid.market.controls import Controls
from hushgrid.market.events import Event
from hushgrid.market.outlook import SignedOutlook
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.auditor.warnings import AuditWarning
from hushgrid.protocol.record import Record
from tests.authority.enrolled import Enrolled, hushgrid, output_of
from tests.console.support import Site

TIMETABLE = Timetable(first_gate_at=1.8e9)
CHARTER = Charter(
    seed=b"", price_floor=0, price_cap=900, min_homes=5, fees=(Fee(1, 0, 30.0),), currency="EUR"
)
GATE_AT = TIMETABLE.gate_at(24)


def page(after_s: float = 10, warned: set | None = None, **fields) -> str:
    fields = {"status": "fresh", "price": 200.0, "gate_closed_at": GATE_AT, "committed_at": GATE_AT} | fields
    head = Record(interval=24, prev_hash=None, **fields)
    return members_page("<b>Valley", head, warned, CHARTER, TIMETABLE, GATE_AT + after_s)


def test_it_shows_the_price_with_the_fee_the_outlook_and_only_events_that_are_to_come():
    events = Event(0, 12, 1, 2, 111.0, 0), Event(48, 72, 1, 2, 300.0, 3), Event(96, 108, 1, 2, 222.0, 3, 96)
    outlook = SignedOutlook(24, 90.0, 40.0, "ab", (60,) * 24)
    html = page(outlooks=[outlook], controls=Controls((), (), None, events))
    assert all(each in html for each in ("€0.230", "Expensive", "about €0.120", "&lt;b&gt;Valley"))
    assert html.count("<rect") == 24 and re.findall(r"cost (\S+) more", html) == ["€0.300"]
    assert f"data-at={TIMETABLE.gate_at(72):.0f}>" in html.partition('id="events"')[2]
    assert "Now until" not in html and "Now until" in page(7300, controls=Controls((), (), None, events))


def test_it_says_when_power_should_be_cheapest_and_if_the_price_has_left_the_forecast():
    outlooks = [SignedOutlook(24, 90.0, 40.0, "ab", (90, 20, 300, *(90,) * 21))]
    html = page(outlooks=outlooks)
    times = re.findall(r"(lowest|highest) around <span data-at=(\d+)", html)
    assert [(which, int(at) - GATE_AT) for which, at in times] == [("lowest", 3600), ("highest", 7200)]
    assert "well above the €0.120" in html and "well above" not in page(outlooks=outlooks, price=100.0)


def test_the_price_is_not_held_against_an_hour_that_has_not_begun():
    html = page(outlooks=[SignedOutlook(36, 90.0, 40.0, "ab", (20,) * 24)])
    assert html.count("<rect") == 24 and "that was expected" not in html


@pytest.mark.parametrize("fields", [{"status": "stale", "reason": "deadline"}, {"after_s": 900}])
def test_an_old_price_does_not_look_live(fields):
    assert "No price now" in page(**fields) and "No price now" not in page()


def test_a_price_stops_looking_live_as_soon_as_the_console_says_that_the_next_is_late():
    assert "It was set at" in page(TIMETABLE.period_s + 20)
    assert "no new price" in page(TIMETABLE.period_s + 120)


def test_a_log_that_has_not_been_read_is_not_one_without_warnings():
    assert "No warnings" in page(warned=set()) and "No warnings" not in page(warned=None)


def test_every_warning_is_put_in_plain_words_that_name_no_home():
    codes = get_args(get_type_hints(AuditWarning)["code"])
    reviewed = [(None, [AuditWarning(code, 8765, "agent 4321 was dropped", [4321]) for code in codes])]
    reader = SimpleNamespace(newest_interval=lambda: None, read=lambda *_: [])
    html = PublicPage(reader, lambda: reviewed, lambda: SimpleNamespace(charter=CHARTER), TIMETABLE, "").html
    assert all(WARNINGS[code][0] in html for code in codes) and not re.search("4321|8765", html)


@pytest.mark.processes
def test_the_operator_cannot_serve_it(tmp_path):
    argv = [sys.executable, "-m", "hushgrid.console", Site(tmp_path, members_page=True).config_file]
    refused = subprocess.run(argv, capture_output=True, text=True, timeout=300)
    assert refused.returncode == 2 and "is for an auditor's config" in refused.stderr


def test_the_board_names_the_currency_and_can_change_it(tmp_path):
    Enrolled(tmp_path, 0, "--currency", "eur")
    assert Register.load(tmp_path / "grid/authority").directory.charter.currency == "EUR"
    with pytest.raises(SystemExit):
        output_of("enroll", tmp_path / "grid", "currency", "€")
    assert hushgrid("enroll", tmp_path / "grid", "currency", "CHF")[0] == 0
    assert Register.load(tmp_path / "grid/authority").directory.charter.currency == "CHF"
