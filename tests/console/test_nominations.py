"""The schedule at the grid connection, as an operator posts it and as a leader then finds it."""

from datetime import datetime
from zoneinfo import ZoneInfo

import pytest

from hushgrid.console.nominations.sheet import rows_of
from hushgrid.ledger.export import from_jsonl, jsonl_lines
from hushgrid.market.connection import Terms
from hushgrid.market.controls import terms_in_force
from hushgrid.market.shaping import Ramp
from hushgrid.transport.deposits import Deposits
from tests.console.posting import alarms, back_up, restore
from tests.console.support import Site

PATH = "/api/nominations"
HALF_HOURS = {"first_interval": 1, "step_s": 1800, "import_kw": [5000, -1000], "down_price": [30, 40]}
CLEAN = "starts_at,import_kw\n2027-01-13T17:00+01:00,5000.5\n2027-01-13T17:30+01:00,-1000\n"
FIVE_PM = datetime.fromisoformat("2027-01-13T17:00+01:00").timestamp()


def clear(site: Site, gates: int = 1) -> list[float | None]:
    """Commits the next records, and returns what each has as nominated."""
    records = [site.commit(**site.at_gate().figures(None, (0.0, 0.0), 0.0)) for _ in range(gates)]
    return [each.shape and each.shape.nomination and each.shape.nomination.import_kw for each in records]


@pytest.fixture
def client(event_site):
    return event_site.client(event_site.board())


def test_each_period_reaches_its_gates_and_a_later_post_replaces_what_it_covers(event_site, client):
    periods = client.post(PATH, json=HALF_HOURS).json()["periods"]
    assert [(each["last_interval"], each["up_price"], each["down_price"]) for each in periods] == [
        (6, 100, 30),
        (12, 100, 40),
    ]
    client.post(PATH, json={"first_interval": 6, "step_s": 600, "import_kw": [42]}).raise_for_status()
    assert clear(event_site, 13) == [5000] * 5 + [42] * 2 + [-1000] * 5 + [None]
    records = event_site.ledger.read(0, 14)
    assert [*from_jsonl(jsonl_lines(records))] == records


def test_a_running_period_that_is_posted_again_stays_whole_and_a_withdrawal_ends_it(event_site, client):
    client.post(PATH, json=HALF_HOURS)
    clear(event_site, 2)
    assert client.post(PATH, json=HALF_HOURS).json()["periods"][0]["first_interval"] == 1
    assert client.delete(PATH).is_success
    assert clear(event_site, 2) == [None, None]
    assert "nominations_lost" not in alarms(event_site)


@pytest.mark.parametrize(
    ("change", "said"),
    [
        ({"import_kw": [5e6, 1]}, "beyond the connection's limits"),
        ({"import_kw": [-2001, 1]}, "beyond the connection's limits"),
        ({"import_kw": [1, "5"]}, "import_kw[1]: Input should be a valid number"),
        ({"import_kw": [1, 2, 3]}, "down_price: give one price, or one for each of the 3"),
        ({"up_price": -1}, "up_price: Input should be greater than or equal to 0"),
        ({"up_price": [1, -1]}, "up_price[1]: Input should be greater than or equal to 0"),
        ({"down_price": [1, 1e6]}, "down_price: must be at most"),
        ({"step_s": None}, "step_s: say how long"),
        ({"step_s": 60}, "at least the period"),
        ({"first_interval": 10**9}, "days ahead"),
        ({"first_interval": None, "starts_at": "2001-01-01T00:00Z"}, "all end before the next interval"),
    ],
)
def test_bad_input_is_named_and_changes_nothing(client, change, said):
    before = client.post(PATH, json=HALF_HOURS).json()
    reply = client.post(PATH, json=HALF_HOURS | change)
    assert reply.status_code == 400 and said in reply.json()["detail"]
    assert client.get(PATH).json() == before


def test_a_viewer_reads_it_and_changes_nothing(event_site):
    viewer = event_site.client(event_site.board(), "viewer")
    replies = (
        viewer.get(PATH),
        viewer.post(PATH, json=HALF_HOURS),
        viewer.post(f"{PATH}/csv"),
        viewer.delete(PATH),
    )
    assert [reply.status_code for reply in replies] == [200, 403, 403, 403]


def test_it_is_pending_until_the_auditor_has_it_and_then_outlasts_the_operators_disks(
    site, auditor, monkeypatch
):
    site.commit()
    client = site.client(site.board())
    with monkeypatch.context() as away:
        away.setattr(Deposits, "answers_to", lambda *_: [])
        reply = client.post(PATH, json=HALF_HOURS)
    assert (reply.status_code, reply.json()["pending"]) == (202, True)
    reply = client.post(PATH, json=HALF_HOURS)
    assert (reply.status_code, reply.json()["pending"]) == (200, False)
    site.lose_posts()
    assert clear(site) == [5000]


def test_the_loss_of_every_copy_raises_an_alarm_until_a_backup_brings_it_back(event_site, client):
    client.post(PATH, json=HALF_HOURS)
    backup = back_up(event_site)
    assert clear(event_site) == [5000]
    event_site.lose_posts()
    assert clear(event_site) == [None]
    assert "from interval 3 up to interval 12" in alarms(event_site)["nominations_lost"]
    restore(backup, event_site)
    assert clear(event_site) == [5000] and "nominations_lost" not in alarms(event_site)


def test_the_ramp_limit_is_a_control_that_only_records_need_to_keep(event_site, client):
    assert client.post("/api/controls/terms", json={"ramp_kw": -1}).status_code == 400
    state = client.post("/api/controls/terms", json={"ramp_kw": 300}).json()
    assert (state["terms"]["ramp_kw"], state["terms_changed"]) == (300, True)
    clear(event_site)
    event_site.lose_posts()
    assert event_site.at_gate().bid.shape.ramp == Ramp(300.0)
    event_site.client(event_site.board()).delete("/api/controls/terms").raise_for_status()
    assert event_site.at_gate().bid.shape is None


def test_an_amended_period_keeps_what_it_owes_when_the_amendment_is_forgotten(event_site, client):
    client.post(PATH, json={"first_interval": 1, "step_s": 3600, "import_kw": [500]}).raise_for_status()
    client.post(PATH, json={"first_interval": 2, "step_s": 300, "import_kw": [450]}).raise_for_status()
    for _ in range(4):
        figures = event_site.at_gate().figures(None, (0.0, 0.0), 0.0)
        event_site.commit(**figures, total_lo_kw=400.0, total_hi_kw=400.0, fill=0.0)
    prices = {"first_interval": 500, "per": "MWh", "prices": [80]}
    client.post("/api/prices", json=prices).raise_for_status()
    shape = event_site.at_gate().bid.shape
    assert (shape.nomination.first, shape.owed_kw) == (3, 200)


def test_a_term_that_nobody_posted_still_follows_the_config(event_site, client):
    client.post("/api/controls/terms", json={"export_spread": 8, "target_kw": 5000}).raise_for_status()
    clear(event_site)
    records = [*from_jsonl(jsonl_lines(event_site.ledger.read(0, 2)))]
    lowered = Terms(600, 600, 100, export_spread=1)
    assert terms_in_force(lowered, records[-1].controls) == Terms(600, 600, 100, export_spread=8)


def test_a_file_of_a_week_is_taken_whole(event_site, client):
    starts = (event_site.timetable.gate_at(3 + 3 * quarter) for quarter in range(672))
    local = (datetime.fromtimestamp(at, ZoneInfo("Europe/Berlin")).isoformat() for at in starts)
    text = "starts_at,import_kw,up_price\n" + "".join(f"{at},{kw},\n" for kw, at in enumerate(local))
    periods = client.post(f"{PATH}/csv?up_price=7", content=text).json()["periods"]
    assert [(each["first_interval"], each["import_kw"], each["up_price"]) for each in periods] == [
        (3 + 3 * kw, kw, 7) for kw in range(672)
    ]
    reply = client.post(f"{PATH}/csv", content=text.replace(",670,", ",x,"))
    assert (reply.status_code, reply.json()["detail"]) == (
        400,
        "The file line 672: import_kw is 'x', not a number.",
    )


@pytest.mark.parametrize(
    "text",
    [
        CLEAN,
        "\ufeffNomination;\r\n\r\nStarts At (Europe/Berlin);IMPORT (kW)\r\n13.01.2027 17:30;-1000\r\n;\r\n"
        "13.01.2027 17:00;5.000,5\r\n",
        "note\tstarts_at (UTC)\tends_at (UTC)\timport_kw\n"
        "\t13 Jan 2027 4:00 PM\t13 Jan 2027 4:30 PM\t5000.5\n"
        "x\t13 Jan 2027 4:30 PM\t13 Jan 2027 5:00 PM\t-1e3",
    ],
)
def test_a_file_reads_alike_however_it_was_saved(text):
    assert [row[:5] for row in rows_of(text.encode(), 1.0, 2.0)] == [
        (FIVE_PM, FIVE_PM + 1800, 5000.5, 1, 2),
        (FIVE_PM + 1800, FIVE_PM + 3600, -1000, 1, 2),
    ]


@pytest.mark.parametrize(
    ("text", "said"),
    [
        (CLEAN + "2027-01-13T18:30+01:00,1\n", "line 4: it starts 60 minutes after"),
        (CLEAN + "2027-01-13T17:30+01:00,1\n", "overlaps that of line"),
        (CLEAN.replace("import_kw", "import_kw (MW)"), "give powers in kW"),
        (CLEAN.replace("+01:00", ""), "give its time zone"),
        (CLEAN.replace("5000.5", ""), "line 2: import_kw is empty"),
        (CLEAN.replace("\n", ",5\n").replace("kw,5", "kw,Price up"), "name the column 'Price up' up_price"),
        (CLEAN.replace("\n", ",5\n").replace("kw,5", "kw,up_price (ct/kWh)"), "prices per MWh"),
        (CLEAN.replace("\n", ",-5\n").replace("kw,-5", "kw,up_price"), "line 2: up_price is -5"),
        (CLEAN.rsplit("2027", 1)[0], "only one row"),
        ("starts_at,import_kw\n", "no rows"),
    ],
)
def test_a_file_in_doubt_is_refused_with_the_cause(client, text, said):
    reply = client.post(f"{PATH}/csv", content=text)
    assert reply.status_code == 400 and said in reply.json()["detail"]
    assert client.get(PATH).json()["periods"] == []


@pytest.mark.parametrize("is_withdrawn", [True, False])
def test_a_restore_does_not_bring_back_what_a_lost_post_had_replaced(event_site, client, is_withdrawn):
    client.post(PATH, json=HALF_HOURS)
    backup = back_up(event_site)
    amended = {"first_interval": 3, "step_s": 600, "import_kw": [42]}
    (client.delete(PATH) if is_withdrawn else client.post(PATH, json=amended)).raise_for_status()
    clear(event_site)
    event_site.lose_posts()
    restore(backup, event_site)
    client = event_site.client(event_site.board())
    listed = [each["first_interval"] for each in client.get(PATH).json()["periods"]]
    assert listed == ([] if is_withdrawn else [1, 5, 7])
    assert clear(event_site, 4) == ([None] * 4 if is_withdrawn else [5000, None, None, 5000])
    client.post(PATH, json=HALF_HOURS).raise_for_status()
    assert clear(event_site, 2) == [5000, -1000]
