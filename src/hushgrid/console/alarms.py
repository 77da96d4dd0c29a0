"""Follows problems over time: when each began and ended, and who acknowledged it. No I/O.

An acknowledgement counts only for a problem that began before it. So one that ends and comes back is loud
again, and so is one that becomes critical or spreads, as to a second broker.
"""

import msgspec

from hushgrid.console.views import Acknowledgement, EndedProblem, Problem
from hushgrid.market.controls import checked, with_checksum

_ENDED_KEPT = 100
_AT_EVERY_START = ("ledger_unreachable", "coordinator_silent")
_START_S = 5.0


class _Posted(msgspec.Struct, frozen=True):
    by: str
    at: float


def acknowledgements(data: bytes) -> dict[str, Acknowledgement]:
    """By code, from what is posted beside the ledger. What is damaged is as if nothing had been."""
    try:
        posted = msgspec.msgpack.decode(checked(data), type=dict[str, _Posted])
    except (msgspec.DecodeError, UnicodeDecodeError):
        return {}
    return {code: Acknowledgement(by=each.by, at=each.at) for code, each in posted.items()}


def with_acknowledgement(data: bytes, code: str, new: Acknowledgement) -> bytes:
    every = acknowledgements(data) | {code: new}
    posted = {key: _Posted(each.by, each.at) for key, each in every.items()}
    return with_checksum(msgspec.msgpack.encode(posted))


class Alarms:
    def __init__(self, started_at: float) -> None:
        self._started_at = started_at
        self.shared: dict[str, Acknowledgement] = {}
        """Every console's, as last read from beside the ledger."""
        self.own: dict[str, Acknowledgement] = {}
        """This console's, which count even while the ledger is away."""
        self.ended: list[EndedProblem] = []
        """The newest first."""
        self._present: dict[str, Problem] = {}

    def follow(self, problems: list[Problem], now: float) -> list[Problem]:
        """The same problems, with `since` and `acknowledged`."""
        present: dict[str, Problem] = {problem.code: self._dated(problem, now) for problem in problems}
        over = [problem for code, problem in self._present.items() if code not in present]
        if now < self._started_at + _START_S:
            over = [problem for problem in over if problem.code not in _AT_EVERY_START]
        if over:
            ended = [EndedProblem(**dict(problem), until=now) for problem in over]
            self.ended = [*ended, *self.ended][:_ENDED_KEPT]
        self._present = present
        return list(present.values())

    def _dated(self, problem: Problem, now: float) -> Problem:
        before = self._present.get(problem.code)
        since = now if before is None or before.since is None or _is_worse(problem, before) else before.since
        known = (source.get(problem.code) for source in (self.own, self.shared))
        acknowledged = next((each for each in known if each and each.at >= since), None)
        return problem.model_copy(update={"since": since, "acknowledged": acknowledged})


def _is_worse(problem: Problem, before: Problem) -> bool:
    became_critical = problem.severity == "critical" and before.severity != "critical"
    return became_critical or not set(problem.about) <= set(before.about)
