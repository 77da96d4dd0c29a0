"""Seeded hours of schedules, events, reliefs and faults, through a night in which the clocks change.

The market is simulated. A meter of the test's own judges the import, and then the console's reports of it.
"""

import csv
import random
from datetime import datetime
from itertools import accumulate, groupby, pairwise
from statistics import fmean
from zoneinfo import ZoneInfo

import msgspec
import pytest

from hushgrid.fleet.directory.charter import Charter
from hushgrid.market.events import Call
from hushgrid.market.reliefs import ReliefCall
from hushgrid.market.shaping import Nomination
from hushgrid.market.timetable import Timetable
from hushgrid.system.calendar import Calendar
from tests.console.support import Site
from tests.protocol.simulated.grid import order
from tests.protocol.simulated.metered_town import BEHIND, TERMS, Town, usual_rows

INTERVALS, RAMP_KW, RELIEF_KW = 84, 20.0, 30.0
BERLIN = ZoneInfo("Europe/Berlin")
_OWN_TO_THE_SITE = (
    "version",
    "interval",
    "status",
    "gate_closed_at",
    "committed_at",
    "prev_hash",
    "lists_root",
)


def drawn(seed: int) -> tuple[Town, Call, ReliefCall]:
    draw = random.Random(seed)
    share, first = draw.choice([0.2, 1.0]), draw.choice([12, 18])

    def rows(home, at):
        car = [("car", 3 / share, 0, 110, 150)] * (home < BEHIND.start + 5 * share)
        return [("base", 4, 4, 0, 0), *car] if home in BEHIND else usual_rows(home, at)

    prices = [price for _ in range(INTERVALS // 6) for price in [draw.uniform(50, 150)] * 6]
    other_kw = [*accumulate((draw.uniform(-3, 3) for _ in range(INTERVALS - 1)), initial=100.0)]
    means_kw = accumulate((draw.uniform(-35, 35) for _ in range(4)), initial=265.0)
    periods = tuple(
        Nomination(first + 6 * n, first + 6 * n + 6, min(max(kw, 220.0), 310.0), 100.0, 100.0)
        for n, kw in enumerate(means_kw)
    )
    away = {}
    for at in range(6, INTERVALS - 6, 9):
        hosts = draw.sample(range(7), draw.choice([1, 2, 2, 4]))
        away[at + draw.randrange(3)] = hosts, draw.randint(1, 4)
    for at, (hosts, count) in away.items():
        drift_kw = draw.uniform(-10, 10) * (len(hosts) == 4)
        other_kw = [kw + drift_kw * min(max(n - at + 1, 0), count) for n, kw in enumerate(other_kw)]
    terms = msgspec.structs.replace(TERMS, target_kw=340.0, peak_price=draw.choice([20.0, 400.0]))
    silent = tuple(draw.sample(range(first, INTERVALS - 1), 2))
    town = Town(prices, other_kw, RAMP_KW, terms, periods, rows, away, silent, draw.choice([0.0, 2.0]))
    begins = draw.randrange(4, 40)
    return town, Call(58, 82, 290.0, 370.0), ReliefCall(7, 5, begins, begins + 24, RELIEF_KW)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(6))
def test_the_import_is_as_asked_and_is_reported_as_the_meter_has_it(seed, tmp_path, monkeypatch):
    town, event, relief = drawn(seed)
    order(town.cluster, call=event)
    order(town.cluster, relief=relief)
    town.play()
    assert len(town.records) == INTERVALS and len({record.homes for record in town.records}) > 1
    check_the_steps(town)
    check_the_means(town)
    check_the_relief(town, relief)
    monkeypatch.setattr(Charter, "calendar", Calendar("Europe/Berlin"))
    check_the_reports(town, event, ["2026-03-28T21:10", "2026-10-24T21:20"][seed % 2], tmp_path)


def check_the_steps(town: Town) -> None:
    """A target outranks the ramp limit. With no reading, nobody can tell what a change of homes moves."""
    for at, move_kw in enumerate(town.moves_kw()):
        record = town.records[at]
        is_forced = move_kw < 0 and town.import_kw[at - 1] > record.grid_terms.target_kw - town.swing_kw
        is_blind = at - 1 in town.silent and record.homes != town.records[at - 1].homes
        assert abs(move_kw) <= 1.02 * RAMP_KW or is_forced or is_blind, at


def check_the_means(town: Town) -> None:
    """The first may begin too far off, and nothing can make up for the end of one that is stale or unread."""
    lost = {*town.stale(), *town.silent}
    feasible = [each for each in town.nominations[1:] if lost.isdisjoint(range(each.first - 1, each.end))]
    assert feasible
    means_kw = [town.mean_kw(each.first, each.end) for each in feasible]
    assert means_kw == pytest.approx([each.import_kw for each in feasible], rel=0.02)


def check_the_relief(town: Town, relief: ReliefCall) -> None:
    fresh = [at for at in range(relief.first, relief.end) if at not in town.stale()]
    assert max(town.load_kw[at] for at in fresh[3:]) <= 1.02 * RELIEF_KW


def check_the_reports(town: Town, event: Call, first_gate: str, folder) -> None:
    """The console gets the same records, at five minutes from that local time."""
    site = Site(
        folder, Timetable(first_gate_at=datetime.fromisoformat(first_gate).replace(tzinfo=BERLIN).timestamp())
    )
    for record in town.records:
        fields = msgspec.structs.asdict(record)
        own = {name: fields[name] for name in fields if name not in (*_OWN_TO_THE_SITE, "passes", "rounds")}
        site.commit(**{name: value for name, value in own.items() if value is not None})
    client = site.client(site.board(), "viewer")
    read_kw = {at: town.import_kw[at] for at in range(INTERVALS - 1) if at not in town.silent}
    clocks = [datetime.fromtimestamp(site.timetable.gate_at(at), BERLIN) for at in range(INTERVALS)]
    for day, own in groupby(range(INTERVALS), lambda at: clocks[at].date()):
        own = [*own]
        rows = csv.DictReader(client.get(f"/api/metered?first_day={day}").text.splitlines())
        exported_kw = {int(row["interval"]): float(row["metered_kw"]) for row in rows if row["metered_kw"]}
        assert exported_kw == pytest.approx({at: read_kw[at] for at in own if at in read_kw}, abs=0.01)
        due = day_by_the_meter(town, own, read_kw, clocks)
        told = client.get(f"/api/days/{day}").json()
        assert {name: told[name] for name in due} == pytest.approx(due, abs=0.02)
    hours = client.get(f"/api/events/{event.first}").json()["hours"]
    for first, hour in zip(range(event.first, event.end, 12), hours, strict=True):
        known_kw = [read_kw[at] for at in range(first, first + 12) if at in read_kw]
        verdict = (
            "unknown" if len(known_kw) < 12 else "over" if fmean(known_kw) > 1.01 * event.cap_kw else "kept"
        )
        assert (hour["metered_kw"], hour["verdict"]) == (pytest.approx(fmean(known_kw), abs=0.01), verdict)
    site.ledger.close()


def day_by_the_meter(town: Town, own: list[int], read_kw: dict[int, float], clocks: list[datetime]) -> dict:
    starts = [at for at in own if clocks[at].minute % 15 == 0 and all(at + n in read_kw for n in range(3))]
    peak = max(starts, key=lambda at: town.mean_kw(at, at + 3))
    steps = [pair for pair in pairwise([own[0] - 1, *own]) if read_kw.keys() >= set(pair)]
    periods = [
        (part, each)
        for each in town.nominations
        if (part := [at for at in own if each.first <= at < each.end])
    ]
    known = [(part, each) for part, each in periods if read_kw.keys() >= set(part)]
    counted_kw = {at: read_kw.get(at, town.records[at].import_kw) for at in own}
    deviation_kwh = sum(abs(sum(read_kw[at] - each.import_kw for at in part)) for part, each in known) / 12
    return {
        "unmetered_intervals": len(set(own) - set(read_kw)),
        "import_kwh": sum(counted_kw.values()) / 12,
        "cost": sum(kw * town.prices[at] for at, kw in counted_kw.items()) / 12_000,
        "peak_kw": town.mean_kw(peak, peak + 3),
        "peak_at": clocks[peak].timestamp(),
        "largest_step_kw": max(abs(read_kw[later] - read_kw[earlier]) for earlier, later in steps),
        "unmetered_periods": len(periods) - len(known),
        "deviation_kwh": deviation_kwh if known or not periods else None,
    }
