"""A problem as the API shows it: what has failed, what that costs, and what to do."""

from collections.abc import Iterable
from typing import Literal, TypeVar

from pydantic import Field

from hushgrid.console.problems.advice import ADVICE, ProblemCode
from hushgrid.console.views import View

Severity = Literal["critical", "warning"]
MOST_NAMED = 8

_NAMING_NO_HOME: frozenset[ProblemCode] = frozenset(
    {
        "ledger_unreachable", "ledger_diverged", "ledger_damaged", "ledger_replica", "ledger_key_shared",
        "overdue", "no_price_yet", "stale", "over_limit", "out_of_balance", "price_unchecked",
        "meter_stale", "prices_missing", "nominations_lost", "relief_failing", "no_day_ahead",
        "posts_damaged", "posts_revoked", "control_failed", "ven_failing",
        "participation_low", "share_lowered", "low_share", "generator_lost", "generators_not_acting",
        "coordinator_silent", "no_auditor", "auditor_blocked", "auditor_replica",
        "broker_down", "broker_cut_off", "concentrator_down", "gossip_unused",
    }
)  # fmt: skip
"""A viewer is given the words of these problems, and of no others."""

_WITHOUT_NAMES = {
    "hosts_gone": "Some hosts are not connected.",
    "hosts_slow": "Some hosts were too slow to take part.",
    "hosts_misbehaving": "Some hosts sat out, sent nonsense or spoiled a total.",
    "hosts_cut_off": "Some hosts are cut off for going over budget.",
    "other_protocol": "Some hosts sit out, because of the release that they or a server run.",
    "host_disks_damaged": "Some hosts have set damaged files aside in the last day.",
    "homes_not_acting": "Many participants did not confirm acting.",
    "record_refused": "Devices refuse the schedule and hold their last setpoints.",
}


class Acknowledgement(View):
    by: str
    at: float


class Problem(View):
    code: ProblemCode
    severity: Severity
    title: str
    message: str
    """What has failed."""
    cost: str
    action: str
    about: list[str]
    """The hosts, brokers, generators or the like that it concerns."""
    extent: int = 0
    """A number that rises as it spreads, such as a count of hosts."""
    size: float = Field(0.0, exclude=True)
    """It tells the worst of the moments that have one extent."""
    since: float | None = None
    """When this console first saw it."""
    worsened_at: float | None = None
    """When it last began, turned critical, rose in `extent` or came to be about something more."""
    acknowledged: Acknowledgement | None = None
    """Null unless it was given for the problem as it is now."""
    acknowledged_earlier: Acknowledgement | None = None
    """One that was given before it got worse."""


class EndedProblem(Problem):
    """It has the wording of its worst moment, and `about` has all that it ever concerned."""

    until: float
    unwatched: bool = False
    """This console stopped at about `until`, so the problem may have gone on."""


_AnyProblem = TypeVar("_AnyProblem", bound=Problem)


def problem(
    code: ProblemCode,
    severity: Severity,
    message: str,
    about: Iterable[object] = (),
    extent: int = 0,
    cost: str = "",
    action: str = "",
    size: float = 0.0,
) -> Problem:
    """Returns it with the usual advice for its code, wherever no other is given."""
    usual = ADVICE[code]
    return Problem(
        code=code,
        severity=severity,
        title=usual.title,
        message=message,
        cost=cost or usual.cost,
        action=action or usual.action,
        about=[*map(str, about)],
        extent=extent,
        size=size,
    )


def without_names_of_homes(found: _AnyProblem) -> _AnyProblem:
    usual = ADVICE[found.code]
    if found.code in _NAMING_NO_HOME:
        return found.model_copy(update={"action": usual.action})
    some_hosts = _WITHOUT_NAMES.get(found.code)
    message = f"{some_hosts} An operator sees which." if some_hosts else "An operator sees the cause."
    return found.model_copy(
        update={"action": usual.action, "cost": usual.cost, "message": message, "about": []}
    )


def some(things: Iterable[object]) -> str:
    """Lists the first few."""
    texts = [*map(str, things)]
    return ", ".join(texts[:MOST_NAMED]) + (" and more" if len(texts) > MOST_NAMED else "")


def name_of(names: dict[str, str], kind: str, number: int) -> str:
    """Returns what `[http.names]` calls it, or else its kind and number."""
    return names.get(f"{kind}-{number}", f"{kind} {number}")


def duration(seconds: float) -> str:
    if seconds < 120:
        return f"{seconds:.0f} s"
    return f"{seconds / 60:.0f} min" if seconds < 7200 else f"{seconds / 3600:,.0f} h"
