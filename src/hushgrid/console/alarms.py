"""Follows problems over time: when each began, got worse and ended, and who acknowledged it. No I/O.

An acknowledgement covers only what it was given for. So a problem is loud again if it ends and comes back,
turns critical, or spreads, as to a second host. While it lasts, it keeps the time at which it began.
"""

import msgspec

from hushgrid.console.problems.problem import Acknowledgement, EndedProblem, Problem, Severity
from hushgrid.market.controls import checked, with_checksum

_ENDED_KEPT = 100
_AT_EVERY_START = ("ledger_unreachable", "coordinator_silent")
_START_S = 5.0


class Acknowledged(msgspec.Struct, frozen=True):
    """An acknowledgement, with the problem as its console saw it. Another console may see more."""

    by: str
    at: float
    severity: Severity = "warning"
    about: list[str] = []
    extent: int = 0


def acknowledgements(data: bytes) -> dict[str, Acknowledged]:
    """Returns them by code, from what is posted beside the ledger. What is damaged counts as none."""
    try:
        return msgspec.msgpack.decode(checked(data), type=dict[str, Acknowledged])
    except (msgspec.DecodeError, UnicodeDecodeError):
        return {}


def with_acknowledgement(data: bytes, code: str, new: Acknowledged) -> bytes:
    return with_checksum(msgspec.msgpack.encode(acknowledgements(data) | {code: new}))


class Alarms:
    def __init__(self, started_at: float) -> None:
        self._started_at = started_at
        self.shared: dict[str, Acknowledged] = {}
        """Every console's, as last read from beside the ledger."""
        self.own: dict[str, Acknowledged] = {}
        """This console's, which count even while the ledger is away."""
        self.ended: list[EndedProblem] = []
        """The newest first."""
        self._present: dict[str, Problem] = {}

    def follow(self, problems: list[Problem], now: float) -> list[Problem]:
        """Returns the same problems, with their times and their acknowledgements."""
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
        before = self._present.get(problem.code, problem)
        since = before.since or now
        worsened_at = now if _is_worse(problem, before) else before.worsened_at or now
        known = filter(None, (source.get(problem.code) for source in (self.own, self.shared)))
        dated: dict[str, object] = {"since": since, "worsened_at": worsened_at}
        for each in sorted(known, key=lambda each: each.at):
            if each.at >= worsened_at and not _is_worse(problem, each):
                dated["acknowledged"] = Acknowledgement(by=each.by, at=each.at)
            elif each.at >= since:
                dated["acknowledged_earlier"] = Acknowledgement(by=each.by, at=each.at)
        return problem.model_copy(update=dated)


def _is_worse(problem: Problem, before: Problem | Acknowledged) -> bool:
    became_critical = problem.severity == "critical" and before.severity != "critical"
    return became_critical or problem.extent > before.extent or not {*problem.about} <= {*before.about}
