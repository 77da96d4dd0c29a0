"""An operator can tell why an interval was slow, after a restart and a day later."""

import json
import time

import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from hushgrid.ledger import times as stored
from hushgrid.ledger.signer import Signer
from hushgrid.protocol.ledger import Unavailable
from hushgrid.services.coordinator.timekeeper import storing_times
from tests.console.support import Site, a_stall, command, stored_times
from tests.support import eventually

WHY = "Cell 3 waited 1.30 s for the bid of host 77, which came."


@pytest.fixture
def site(tmp_path) -> Site:
    site = Site(tmp_path)
    site.commit(3)
    for interval, stall_s in enumerate([0.2, 1.3, 0.1]):
        stored_times(site).add(a_stall(interval, stall_s))
    return site


def test_a_new_console_has_the_times_of_intervals_that_others_led(site):
    site.report(leading=False)
    client = site.client(site.board())
    times = client.get("/api/times/1").json()
    assert WHY in times["why"] and times == client.get("/api/times/slowest").json()
    assert [step["from_s"] for step in times["steps"]] == [0, 0.05, 1.55, 1.75]
    assert times["steps"][1]["cells"]["slowest"]["waits"][0]["host"] == 77
    assert client.get("/api/times/newest").json()["interval"] == 2
    assert [row["clearing_s"] for row in client.get("/api/history").json()["intervals"]] == [1.0, 2.1, 0.9]
    assert client.get("/api/health").json()["newest"]["clearing_s"] == 0.9


def test_so_it_has_those_of_more_than_a_day_ago(site):
    site.commit(300)
    client = site.client(site.board())
    assert WHY in client.get("/api/times/1").json()["why"]
    assert client.get("/api/schedule/1").json()["clearing_s"] == 2.1
    assert client.get("/api/history?first=0").json()["intervals"][1]["clearing_s"] == 2.1


def test_it_follows_an_interval_from_its_append_to_its_last_act(site):
    client = site.client(board := site.board())
    whole = a_stall(site.commit().interval, 0.2)
    for times, newest in [(replace(whole, steps=whole.steps[:-1], clearing_s=None), 2), (whole, 3)]:
        stored_times(site).add(times)
        site.refresh(board)
        assert client.get("/api/times/3").json()["clearing_s"] == times.clearing_s
        assert client.get("/api/times/newest").json()["interval"] == newest


def test_a_viewer_is_told_of_no_host(site):
    answer = site.client(site.board(), "viewer").get("/api/times/1")
    assert "for the bid of a host" in answer.json()["why"] and "77" not in answer.text


@pytest.mark.parametrize(("asked", "status"), [("3", 404), ("9" * 30, 404), ("-1", 400), ("oldest", 400)])
def test_what_has_no_times_is_refused(site, asked, status):
    assert site.client(site.board()).get(f"/api/times/{asked}").status_code == status


def test_the_metrics_have_each_step_and_the_slowest_cell(site):
    families = text_string_to_metric_families(site.client(site.board()).get("/metrics").text)
    values = {(each.name, *each.labels.values()): each.value for found in families for each in found.samples}
    assert values["hushgrid_step_seconds", "summing"] == pytest.approx(0.3)
    assert values["hushgrid_recent_longest_step_seconds", "summing"] == 1.5
    assert values["hushgrid_slowest_cell_seconds", "all_bids"] == pytest.approx(0.2)
    assert (values[("hushgrid_slowest_cell",)], values[("hushgrid_openings",)]) == (3, 5)


def test_status_says_why_and_draws_the_waterfall(site, capsys):
    command("status", site.config_file)
    slowest = next(line for line in capsys.readouterr().out.splitlines() if line.startswith("slowest"))
    assert "interval 1: " in slowest and WHY in slowest
    assert command("status", site.config_file, "--times", 1) == 0
    assert "1.50 s | #################      | pass 1: the cells sum" in capsys.readouterr().out
    command("status", site.config_file, "--times", "newest", "--json")
    assert json.loads(capsys.readouterr().out)["interval"] == 2
    assert command("status", site.config_file, "--times", 7) == 2
    assert "No times are kept of interval 7" in capsys.readouterr().err


def test_the_store_keeps_a_week_of_minutes_and_then_reuses_its_room(site):
    store, turn = stored_times(site), stored.KEPT_INTERVALS + stored.PAGE_INTERVALS
    store.add(a_stall(1 + stored.KEPT_INTERVALS, 0.2))
    assert stored.KEPT_INTERVALS > 7 * 24 * 60 and [*store.read(0, 3)] == [0, 1, 2]
    files = {*site.ledger_file.parent.rglob("*")}
    store.add(a_stall(turn, 0.2))
    assert ([*store.read(0, 3)], [*store.read(turn, turn + 3)]) == ([], [turn])
    assert {*site.ledger_file.parent.rglob("*")} == files


def test_a_damaged_page_reads_as_empty_and_takes_new_times(site):
    page = site.ledger_file.parent / "history-of-ledger.db/times/0"
    page.write_bytes(page.read_bytes().replace(b"summing", b"summinG"))
    assert stored_times(site).read(0, 9) == {}
    stored_times(site).add(a_stall(3, 0.2))
    assert [*stored_times(site).read(0, 9)] == [3]


def test_times_wait_for_a_store_that_is_away(site, monkeypatch):
    add, refused = stored.StoredTimes.add, []

    def away_at_first(store, times):
        if not refused:
            refused.append(times)
            raise Unavailable("it is away")
        add(store, times)

    monkeypatch.setattr(stored.StoredTimes, "add", away_at_first)
    with storing_times(site.config.ledger, Signer.from_files(site.config), {3: a_stall(3, 0.2)}.copy):
        eventually(lambda: refused)
    assert stored_times(site).read(3, 4) == {3: refused[0]}


def test_alarms_outlast_a_restart_in_the_words_of_their_worst_moment(site):
    board = site.board()
    for states in ({3: "gone"}, {3: "gone", 5: "gone"}, {6: "gone"}, {2: "slow"}):
        site.report(states=states)
        site.refresh(board)
        board.keep_alarms()
    client = site.client(restarted := site.board())
    restarted.keep_alarms()
    ongoing, ended = (each for each in client.get("/api/alarms").json() if each["code"].startswith("hosts_"))
    assert (ended["code"], ended["about"], ended["unwatched"]) == ("hosts_gone", ["3", "5", "6"], False)
    assert "host 3" in ended["message"] and "host 5" in ended["message"]
    assert (ongoing["code"], ongoing["unwatched"]) == ("hosts_slow", True) and ongoing["until"] <= time.time()
