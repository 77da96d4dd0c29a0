"""What the judge concludes. A finding breaks a promise; everything else is only reported."""

import math
from collections import Counter

import msgspec

PROMISES = {
    1: "balance",
    2: "price",
    3: "durability and order",
    4: "refusal over error",
    5: "participation",
    6: "privacy, as far as the auditor's log shows it",
}
MAX_FINDINGS_A_PROMISE = 100


class Finding(msgspec.Struct, frozen=True):
    promise: int
    interval: int | None
    """None when it is about the run as a whole."""
    what: str

    def __str__(self) -> str:
        where = "" if self.interval is None else f", interval {self.interval}"
        return f"promise {self.promise} ({PROMISES[self.promise]}){where}: {self.what}"


class Findings:
    """Counts every finding, and keeps the first few of each promise."""

    def __init__(self) -> None:
        self.kept: list[Finding] = []
        self.counts: Counter[int] = Counter()

    def add(self, promise: int, interval: int | None, what: str) -> None:
        self.counts[promise] += 1
        if self.counts[promise] <= MAX_FINDINGS_A_PROMISE:
            self.kept.append(Finding(promise, interval, what))


class ClearingTimes(msgspec.Struct, frozen=True):
    median_s: float
    p99_s: float
    worst_s: float

    @classmethod
    def of(cls, times_s: list[float]) -> "ClearingTimes | None":
        """By nearest rank, so that with under 100 intervals the 99th percentile is the worst."""
        ranked = sorted(times_s)
        return cls(*(ranked[math.ceil(q * len(ranked)) - 1] for q in (0.5, 0.99, 1))) if ranked else None


class Verdict(msgspec.Struct, frozen=True):
    ok: bool
    broken: dict[int, int]
    """How many findings each broken promise has. `findings` may hold fewer."""
    findings: list[Finding]
    fresh: int
    stale: dict[int, str | None]
    """Each stale interval's reason."""
    feasible_but_stale: list[int]
    """Stale intervals that the agents that stayed up could have cleared."""
    never_acted: list[int]
    """Fresh intervals in which a participant that stayed up learnt its setpoint too late to act."""
    lowest_participation: float | None
    """Over the fresh intervals: the share of the homes that stayed up that took part."""
    lowest_own_price_share: float | None
    """Over the fresh intervals: the share of the participants that stayed up whose own price is right."""
    wrong_own_price: list[int]
    """Fresh intervals in which a device has an own price that is not within tolerance."""
    consensus: dict[str, int]
    """How many fresh intervals each weighting gave the answer in."""
    clearing: ClearingTimes | None
    clearing_s: dict[int, float]
