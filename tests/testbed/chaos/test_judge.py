"""The judge of histories can fail: a right history passes, and each way of spoiling it breaks its own rule.

One home has one load, which draws 2 kW at a price of 0 and nothing at 100. Gates close every 100 s from
1,000. Interval 0 is fresh at 50, the next 14 go by with no coordinator, and interval 15 is fresh again.
"""

from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial

import msgspec
import numpy as np
import pytest

from hushgrid.market.bids import Bids
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.record import Record
from hushgrid_testbed.chaos.excuses import excused_hosts, excuses
from hushgrid_testbed.chaos.history import Calm, History, Sighting, Struck
from hushgrid_testbed.chaos.judge import RULES, HostHistory, judge
from hushgrid_testbed.chaos.storms import LEADER, Blow
from hushgrid_testbed.chaos.witness import Act
from hushgrid_testbed.check.verdict import Finding, Verdict

_ZERO = np.zeros(1, np.int32)
_BIDS = Bids(("load",), _ZERO, _ZERO, *(np.array([value]) for value in (2.0, 0.0, 0.0, 100.0)))
_LAST = 15
_DAMAGE = Blow("damage", ("host-0",))


@dataclass
class Case:
    history: History
    records: list[Record]
    acts: dict[int, Act]
    check: Verdict
    bids: dict[int, Bids] = field(default_factory=dict)

    def act(self, at: float, interval: int, record: Record | None, kw: float, state: str = "fresh") -> None:
        flags = np.array([state != "fresh"], np.int32), np.array([state == "expired"]), np.array([at])
        head = interval, record.hash if record else None, 50.0, ("load",)
        self.acts[interval] = Act(at, Setpoints(*head, _ZERO, _ZERO, np.array([kw]), *flags))

    def see(self, at: float, record: Record, via: str = "ledger") -> None:
        self.history.sightings.append(
            Sighting(via, at, at + 0.1, record.interval, record.hash, record.price, via)
        )

    def checked(self, **changes: object) -> None:
        self.check = msgspec.structs.replace(self.check, **changes)

    def other(self, interval: int) -> Record:
        return msgspec.structs.replace(self.records[interval], price=51.0)

    def broken(self) -> set[str]:
        acts = sorted(self.acts.values(), key=lambda act: act.at)
        host = HostHistory(lambda: acts, lambda interval: self.bids.get(interval, _BIDS))
        return set(judge(self.history, self.records, {"host-0": host}, self.check).broken)


def right() -> Case:
    records: list[Record] = []
    for n in range(_LAST + 1):
        bracket = {"price_lo": 50.0, "price_hi": 50.0, "fill": 0.0} if n in (0, _LAST) else {}
        times = {"gate_closed_at": 1000.0 + 100 * n, "committed_at": 0.0, "prev_hash": None}
        records.append(
            Record(interval=n, status="fresh" if bracket else "stale", price=50.0, **times, **bracket)
        )
    history = History(Timetable(100.0, 1000.0, 60.0), calms=[Calm(2480.0, 2600.0)])
    case = Case(
        history,
        records,
        {},
        Verdict(True, {}, [], 2, {}, list(range(1, _LAST)), [], 1.0, 1.0, [], {"tree": 2}, None, {}),
    )
    for at, interval in ((1001, 0), (2000, 0), (2490, 14), (2501, _LAST)):
        case.see(at, records[interval])
        case.see(at + 1, records[interval], "api")
    history.struck.append(Struck(Blow("kill", ("coordinator-0",)), 1050.0, 1050.0, 2480.0))
    history.struck.append(Struck(_DAMAGE, 2600.0, 2600.0, 2601.0, damaged={"host-0": ["record/1"]}))
    history.errors["host-0"] = ["the journal's record/1 does not match its checksum"]
    case.act(1002, 0, records[0], 1.0)
    for n in range(1, _LAST):
        case.act(1062 + 100 * n, n, None, *((1.0, "held") if n <= 12 else (0.0, "expired")))
    case.act(2502, _LAST, records[_LAST], 1.0)
    return case


def _read_misses_what_was_acted_on(case: Case) -> None:
    case.history.sightings[:] = case.history.sightings[:-2]
    case.see(2503, case.records[14])


def _gives_up_after_the_record(case: Case) -> None:
    case.acts[-1] = case.acts[_LAST]
    case.act(2562, _LAST, None, 1.0, "held")


def _acts_on_a_late_record(case: Case) -> None:
    case.act(2562, _LAST, None, 0.0, "expired")
    case.acts[-1] = case.acts[_LAST]
    case.act(2602, _LAST, case.records[_LAST], 1.0)


def _only_fault_is(blow: Blow, case: Case) -> None:
    case.history.struck[0].blow = blow


def _only_a_replica_is_lost(case: Case) -> None:
    case.history.auditors = 3
    _only_fault_is(Blow("kill", ("auditor-1", "auditor_store-2")), case)


_SPOILERS: dict[str, tuple[str, Callable[[Case], object]]] = {
    "check fails": ("check", lambda c: c.checked(findings=[Finding(1, 0, "out of balance")])),
    "a fork": ("only_committed", lambda c: c.see(1500, c.other(0))),
    "the API shows another price": ("only_committed", lambda c: c.see(1500, c.other(0), "api")),
    "a lost record": (
        "only_committed",
        lambda c: c.see(2700, msgspec.structs.replace(c.records[0], interval=16)),
    ),
    "a stale read": ("never_backwards", lambda c: c.see(2495, c.records[0])),
    "the API goes back": ("never_backwards", lambda c: c.see(2495, c.records[0], "api")),
    "a record before its gate": ("never_early", lambda c: c.see(2100, c.records[14])),
    "acts on an uncommitted record": ("committed_first", lambda c: c.act(1002, 0, c.other(0), 1.0)),
    "acts before the commit": ("committed_first", _read_misses_what_was_acted_on),
    "gives up after the record": ("in_order", _gives_up_after_the_record),
    "takes a late record as fresh": ("never_late", _acts_on_a_late_record),
    "a wrong setpoint": ("right_setpoints", lambda c: c.act(2502, _LAST, c.records[_LAST], 1.001)),
    "fresh with no record": ("right_setpoints", lambda c: c.act(1162, 1, None, 1.0)),
    "does not hold": ("right_setpoints", lambda c: c.act(1162, 1, None, 1.5, "held")),
    "expires too soon": ("right_setpoints", lambda c: c.act(2262, 12, None, 0.0, "expired")),
    "does not expire": ("right_setpoints", lambda c: c.act(2362, 13, None, 1.0, "held")),
    "expires to another power": ("right_setpoints", lambda c: c.act(2362, 13, None, 1.0, "expired")),
    "never marks itself stale": ("stale_on_time", lambda c: c.acts.pop(5)),
    "gives up early": ("stale_on_time", lambda c: c.act(1110, 1, None, 1.0, "held")),
    "stale in a calm": ("fresh_once_calm", lambda c: c.checked(feasible_but_stale=[_LAST])),
    "a home makes it stale": ("fresh_if_harmless", partial(_only_fault_is, Blow("misbehave", ("host-1",)))),
    "a key makes it stale": ("fresh_if_harmless", partial(_only_fault_is, Blow("rotate", (LEADER,)))),
    "a lost replica makes it stale": ("fresh_if_harmless", _only_a_replica_is_lost),
    "damage goes unreported": ("damage_reported", lambda c: c.history.errors.clear()),
    "another file is reported": (
        "damage_reported",
        lambda c: c.history.errors.update({"host-0": ["record/15"]}),
    ),
    "a false alarm": (
        "no_false_alarm",
        lambda c: c.history.errors.update({"host-1": ["the record of interval 3 is refused"]}),
    ),
    "a crash": ("no_failures", lambda c: c.history.failures.append("host-0 exited with status 1")),
}


def test_a_right_history_passes_and_every_rule_has_a_spoiler() -> None:
    assert right().broken() == set()
    assert {rule for rule, _ in _SPOILERS.values()} == set(RULES)


@pytest.mark.parametrize("name", _SPOILERS)
def test_a_spoiled_history_breaks_its_rule(name: str) -> None:
    (rule, spoil), case = _SPOILERS[name], right()
    spoil(case)
    assert case.broken() == {rule}


def _at_most(kw: float) -> Bids:
    return replace(_BIDS, p_max_kw=np.array([kw]))


@pytest.mark.parametrize(
    ("at", "paused", "allowed_kw"),
    [
        pytest.param(1190, False, {1.0}, id="before the next gate"),
        pytest.param(1205, False, {1.0, 0.5}, id="just after it"),
        pytest.param(1215, False, {0.5}, id="well after it"),
        pytest.param(1215, True, {1.0, 0.5}, id="by a host that may have missed it"),
    ],
)
def test_a_late_hold_is_cut_to_a_later_gate_and_no_further(at, paused, allowed_kw) -> None:
    for kw in (0.0, 0.25, 0.5, 0.75, 1.0):
        case = right()
        case.bids = {2: _at_most(0.5), 3: _at_most(0.25)}
        case.history.struck += [Struck(Blow("pause", ("host-0",)), 1195.0, 1195.0, 1214.0)] * paused
        case.acts = {0: case.acts[0]}
        case.act(at, 1, None, kw, "held")
        assert ("right_setpoints" not in case.broken()) == (kw in allowed_kw)


@pytest.mark.parametrize(("interval", "allowed_kw"), [(0, {1.0, 0.5}), (1, {0.5})], ids=["again", "first"])
def test_with_no_period_a_record_that_is_acted_on_again_may_be_cut_to_the_next_gate(interval, allowed_kw):
    """Until it has acted on a record, a host is in no later pass."""
    for kw in (0.25, 0.5, 0.75, 1.0):
        case = right()
        case.history.timetable = Timetable(None)
        case.bids = {1: _at_most(0.5), 2: _at_most(0.25)}
        case.acts = {-1: case.acts[0]}
        case.act(1015, interval, case.records[interval], kw, "held")
        assert ("right_setpoints" not in case.broken()) == (kw in allowed_kw)


@pytest.mark.parametrize(("most_kw", "allowed_kw"), [(1.5, {1.0}), (1.0, {1.0, 1.2})])
def test_a_late_hold_shows_what_a_device_remembers_unless_it_may_have_been_cut(most_kw, allowed_kw) -> None:
    """It may or may not have heard of interval 1, which gives it 1.2 kW."""
    for kw in (0.8, 1.0, 1.2, 1.4):
        case = right()
        case.records[1] = msgspec.structs.replace(case.records[0], interval=1, price_lo=40.0, price_hi=40.0)
        case.bids, case.acts = {3: _at_most(most_kw)}, {0: case.acts[0]}
        case.act(1315, 2, case.records[2], 1.0, "held")
        case.act(1462, 4, None, kw, "held")
        assert ("right_setpoints" not in case.broken()) == (kw in allowed_kw)


@pytest.mark.parametrize(
    ("auditors", "victims"), [(1, ("auditor-0",)), (3, ("auditor_store-0", "auditor_store-1"))]
)
def test_losing_the_whole_auditor_may_make_intervals_stale(auditors: int, victims: tuple[str, ...]) -> None:
    case = right()
    case.history.auditors = auditors
    _only_fault_is(Blow("kill", victims), case)
    assert case.broken() == set()


@pytest.mark.parametrize(
    ("auditors", "kind", "excused"), [(1, "wipe", ["auditor_wipe"]), (1, "kill", []), (3, "wipe", [])]
)
def test_only_a_lone_auditors_lost_disk_excuses_missing_openings(auditors, kind, excused) -> None:
    history = History(Timetable(), [Struck(Blow(kind, ("auditor-0",)), 1.0, 1.0, 2.0)], auditors=auditors)
    assert [line["kind"] for line in excuses(history, 2, {})] == ["server_fault", *excused]


@pytest.mark.parametrize("server", ["broker-0", "concentrator-1"])
def test_the_hosts_behind_a_server_are_only_out_of_reach(server) -> None:
    history = History(Timetable(), [Struck(Blow("pause", (server,)), 1.0, 1.0, 2.0)])
    (line,) = (line for line in excuses(history, 2, {"host-0": [0]}) if line["agents"])
    assert line["out_of_reach_s"] == 30


def test_only_hosts_that_were_hit_are_excused() -> None:
    others = ("host-1", "host-2", "coordinator-0")
    assert excused_hosts(Blow("cut", ("host-0",), peers=others)) == ("host-0",)
    assert excused_hosts(Blow("cut", ("host-0",), peers=others[:1])) == ()
    assert excused_hosts(Blow("cut", ("host-0",), peers=("broker-0",))) == ("host-0",)
    assert excused_hosts(Blow("clock", ("host-0",))) == ()
    assert excused_hosts(Blow("kill", ("coordinator-0",))) == ()
    assert excused_hosts(Blow("cut", ("ledger-0",), peers=others)) == ()
