"""Notes when a cell reaches each stage of a pass, and which hosts held it up. It sees no bid and no row."""

from collections.abc import Callable, Container, Sequence, Set
from typing import Literal, NamedTuple

from msgspec.structs import replace

from hushgrid.protocol.messages.times import WAITS_NAMED, CellTimes, Waited

Stage = Literal["begun_s", "most_bids_s", "all_bids_s", "all_rows_s", "seals_s"]
Owed = Literal["bid", "branch", "row", "keys", "evidence"]

_MOST_FOLLOWED = 64
"""While more hosts than this owe something, no single one holds up the cell."""


class _Owing(NamedTuple):
    owed: Owed
    from_s: float
    silent_s: float


class PassTimes:
    """Lasts for one pass, with all of its plans. `gate_at` and `asked_at` are readings of `now`."""

    def __init__(
        self, now: Callable[[], float], gate_at: float, asked_at: float, host_numbers: Sequence[int]
    ) -> None:
        self._now = now
        self._gate_at = gate_at
        self._host_numbers = host_numbers
        self._asked_s = self._after_the_gate(asked_at)
        self._stages: dict[Stage, float] = {}
        self._plans = self._repairs = self._left_out = 0
        self._owing: dict[int, _Owing] = {}
        self._waits: list[Waited] = []
        self._report: CellTimes | None = None

    def begin_a_plan(self) -> None:
        self._end_waits({*self._owing}, "owing")
        self._plans += 1
        self._stages, self._report = {}, None
        self.reach("begun_s")

    def reach(self, stage: Stage) -> None:
        """Only the first time in each plan counts."""
        if stage == "all_rows_s":
            self._end_waits({*self._owing}, "paid")
        if stage not in self._stages:
            self._stages[stage] = self._after_the_gate(self._now())

    def follow(self, owing: Set[int], owed: Callable[[int], Owed], silent_s: Callable[[int], float]) -> None:
        """Takes the hosts that owe anything now. A bid has been owed since the plan began."""
        if self._report:
            return
        debts = {host: owed(host) for host in owing} if len(owing) <= _MOST_FOLLOWED else {}
        paid = {host for host, was in self._owing.items() if debts.get(host) != was.owed}
        self._end_waits(paid if debts else paid - owing, "paid")
        now_s = self._after_the_gate(self._now())
        for host, debt in debts.items():
            was = self._owing.get(host) or _Owing(
                debt, self._stages["begun_s"] if debt == "bid" else now_s, 0
            )
            self._owing[host] = was._replace(silent_s=max(was.silent_s, silent_s(host)))

    def leave_out(self, hosts: Sequence[int]) -> None:
        self._repairs += bool(hosts)
        self._left_out += len(hosts)
        self._end_waits(hosts, "left_out")

    def report(self) -> CellTimes:
        """It stays the same until the next plan, however often the leader asks again."""
        if self._report is None:
            self._end_waits({*self._owing}, "owing")
            times = CellTimes(
                self._asked_s,
                self._after_the_gate(self._now()),
                plans=self._plans,
                repairs=self._repairs,
                left_out=self._left_out,
                waits=_critical(self._waits),
            )
            self._report = replace(times, **self._stages)
        return self._report

    def _end_waits(self, hosts: Container[int], outcome: str) -> None:
        now_s = self._after_the_gate(self._now())
        for host in sorted(filter(hosts.__contains__, self._owing)):
            owed, from_s, silent_s = self._owing.pop(host)
            silent_s = round(max(0.0, min(silent_s, now_s - from_s)), 3)
            self._waits.append(Waited(self._host_numbers[host], owed, outcome, from_s, now_s, silent_s))

    def _after_the_gate(self, at: float) -> float:
        return round(max(0.0, at - self._gate_at), 3)


def _critical(waits: list[Waited]) -> tuple[Waited, ...]:
    """Walks back from the last wait. Before each comes the longest of those that last ended by its start."""
    chain: list[Waited] = []
    for wait in sorted(waits, key=lambda each: (-each.until_s, each.from_s)):
        if not chain or wait.until_s <= chain[-1].from_s:
            chain.append(wait)
    longest = sorted(chain[1:], key=lambda each: each.from_s - each.until_s)[: WAITS_NAMED - 1]
    return tuple(sorted([*longest, *chain[:1]], key=lambda each: each.until_s))
