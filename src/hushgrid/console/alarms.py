"""Follows problems over time: when each began, got worse and ended, and who acknowledged it. No I/O.

An acknowledgement covers only what it was given for. So a problem is loud again if it ends and comes back,
turns critical, or spreads, as to a second host. While it lasts, it keeps the time at which it began.
"""

import msgspec

from hushgrid.console.problems.problem import Acknowledgement, EndedProblem, Problem, Severity
from hushgrid.market.controls import checked, with_checksum

_ENDED_KEPT = 100
_ABOUT_KEPT = 100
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
        self._known_at_start: dict[str, list[Acknowledged]] = {}
        self._known_at_worst: dict[str, list[Acknowledged]] = {}
        """By code: those that it had when the problem began, and last got worse. Their dates may be wrong."""
        self.ahead_s = 0.0
        """How far this machine's clock is ahead of the market's time, by which acknowledgements are dated."""
        self.shared: dict[str, Acknowledged] = {}
        """Every console's, as last read from beside the ledger."""
        self.own: dict[str, Acknowledged] = {}
        """This console's, which count even while the ledger is away."""
        self.earlier: list[EndedProblem] = []
        """Those from before this console started."""
        self._ended: list[EndedProblem] = []
        self._present: dict[str, Problem] = {}
        self._at_worst: dict[str, Problem] = {}

    @property
    def ended(self) -> list[EndedProblem]:
        """Returns the newest first."""
        return [*self._ended, *self.earlier][:_ENDED_KEPT]

    def if_it_stopped(self, now: float) -> list[EndedProblem]:
        """Returns the present problems as the next console is to remember them."""
        return [EndedProblem(**dict(each), until=now, unwatched=True) for each in self._worth_keeping(now)]

    def follow(self, problems: list[Problem], now: float) -> list[Problem]:
        """Returns the same problems, with their times and their acknowledgements."""
        present: dict[str, Problem] = {problem.code: self._dated(problem, now) for problem in problems}
        if over := [problem for problem in self._worth_keeping(now) if problem.code not in present]:
            ended = [EndedProblem(**dict(problem), until=now) for problem in over]
            self._ended = [*ended, *self._ended][:_ENDED_KEPT]
        self._present = present
        self._at_worst = {code: _at_worst(it, self._at_worst.get(code, it)) for code, it in present.items()}
        return list(present.values())

    def _worth_keeping(self, now: float) -> list[Problem]:
        usual = _AT_EVERY_START if now < self._started_at + _START_S else ()
        return [problem for problem in self._at_worst.values() if problem.code not in usual]

    def _dated(self, problem: Problem, now: float) -> Problem:
        before = self._present.get(problem.code, problem)
        since = before.since or now
        worsened_at = now if _is_worse(problem, before) else before.worsened_at or now
        known = [*filter(None, (source.get(problem.code) for source in (self.own, self.shared)))]
        if before is problem:
            self._known_at_start[problem.code] = known
        if before is problem or _is_worse(problem, before):
            self._known_at_worst[problem.code] = known
        dated: dict[str, object] = {"since": since, "worsened_at": worsened_at}
        for each in sorted(known, key=lambda each: each.at):
            is_later = each.at + self.ahead_s >= worsened_at or each == self.own.get(problem.code)
            if is_later and each not in self._known_at_worst[problem.code] and not _is_worse(problem, each):
                dated["acknowledged"] = Acknowledgement(by=each.by, at=each.at)
            elif each.at + self.ahead_s >= since and each not in self._known_at_start[problem.code]:
                dated["acknowledged_earlier"] = Acknowledgement(by=each.by, at=each.at)
        return problem.model_copy(update=dated)


def _at_worst(problem: Problem, before: Problem) -> Problem:
    """Returns the problem in the words of its worst moment, and about all that it has concerned."""
    worst = max(problem, before, key=lambda each: (each.severity == "critical", each.extent, each.size))
    about = [*dict.fromkeys([*before.about, *problem.about])][:_ABOUT_KEPT]
    worded = {
        name: getattr(worst, name) for name in ("severity", "message", "cost", "action", "extent", "size")
    }
    return problem.model_copy(update=worded | {"about": about})


def _is_worse(problem: Problem, before: Problem | Acknowledged) -> bool:
    became_critical = problem.severity == "critical" and before.severity != "critical"
    return became_critical or problem.extent > before.extent or not {*problem.about} <= {*before.about}
