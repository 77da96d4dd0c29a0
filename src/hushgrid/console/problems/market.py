"""What is wrong with the market itself: the grid's limits, its meter, prices, controls, and turnout."""

import math
from collections.abc import Iterator

from hushgrid.console.problems.problem import Problem, problem
from hushgrid.console.views import power_text
from hushgrid.fleet.fleet import LOW_SHARE, LoweredShare
from hushgrid.market.controls import BY_THE_BOARD, REFUSED, Order, Posted
from hushgrid.market.outlook import HOUR
from hushgrid.protocol.messages import Allowance
from hushgrid.protocol.record import Record

_MOST_FAILURES_SHOWN = 5
_WHILE_SILENT = (
    "It may be overloaded. While its meter is silent, its homes give up all that the premium is worth.",
    "Check its meter, and whatever posts its readings.",
)
_KEPT_WITHIN = 1.02  # times a substation's limit
_MANY_LEFT_OUT = 0.05  # of the homes
_SURE_TO_TAKE_PART = 0.9  # of the connected homes


def grid_problems(head: Record, meter_problem: str | None) -> Iterator[Problem]:
    """`meter_problem` is why the meter's MQTT broker can't be reached."""
    terms, over_kw = head.grid_terms, head.over_limit_kw
    if terms and over_kw:
        excess = power_text(abs(over_kw))
        if terms.island:
            side, what = "shed", f"Shed {excess} of load: demand exceeds supply even at the price cap."
        elif over_kw > 0:
            side = "import"
            what = (
                f"Import is {excess} over its limit of {power_text(terms.limit_kw)}, even at the price cap."
            )
        else:
            side, limit = "export", power_text(terms.export_limit_kw)
            what = f"Export is {excess} over its limit of {limit}, even at the price floor."
        message = f"{what} That is the schedule of interval {head.interval}."
        yield problem(
            code="over_limit",
            severity="critical",
            message=message,
            about=[side],
            extent=_doublings(over_kw),
            size=abs(over_kw),
        )
    if head.meter_stale:
        why = f" Its MQTT broker can't be reached: {meter_problem}." if meter_problem else ""
        message = (
            f"The meter was silent or absurd before interval {head.interval}, so the residual is held at "
            f"{power_text(head.residual_kw or 0.0)}.{why}"
        )
        yield problem(code="meter_stale", severity="warning", message=message)


def control_problems(head: Record | None, posted: Posted, lost: list[Order]) -> Iterator[Problem]:
    if posted.was_damaged:
        message = "Something that was posted beside the ledger was damaged or forged, and is not used."
        yield problem(code="posts_damaged", severity="critical", message=message)
    if posted.revoked:
        void = [f"{kind} from coordinator {signer}" for kind, signer in posted.revoked.items()]
        message = f"Posts that were signed with a revoked key are not used: {' and '.join(void)}."
        yield problem(code="posts_revoked", severity="critical", message=message, about=void)
    changes = head.controls.changes if head and head.controls else ()
    failed = [f"lost: {order.describe()}" for order in lost]
    failed += [change.what for change in changes if change.what.startswith(REFUSED)]
    failed += [
        f"{each.what}, as its substation is out of bounds" for each in changes if each.by == BY_THE_BOARD
    ]
    if failed:
        message = f"A change was accepted but is not in force ({'; '.join(failed)})."
        yield problem(code="control_failed", severity="critical", message=message, about=failed)


def relief_problems(head: Record) -> Iterator[Problem]:
    """A record has the reading of the interval before it. A relief has three in which to reach its limit."""
    for relief in (each for each in head.reliefs if head.interval in each.intervals):
        if relief.metered_kw is None:
            over_kw, advice = 0.0, _WHILE_SILENT
            kind, what = "silent", f"gave no reading in interval {head.interval - 1}"
        elif head.interval > relief.first + 2 and relief.metered_kw > _KEPT_WITHIN * relief.limit_kw:
            over_kw, advice = relief.metered_kw - relief.limit_kw, ("", "")
            kind, what = "over", f"is {power_text(over_kw)} over its limit of {power_text(relief.limit_kw)}"
        else:
            continue
        message = f"Substation {relief.substation} {what}."
        yield problem(
            "relief_failing", "critical", message, [kind], _doublings(over_kw), *advice, size=over_kw
        )


def ven_problems(failures: list[str]) -> Iterator[Problem]:
    if failures:
        message = f"The supplier is not being followed: {'; '.join(failures[:_MOST_FAILURES_SHOWN])}."
        yield problem(
            code="ven_failing", severity="critical", message=message, about=failures[:_MOST_FAILURES_SHOWN]
        )


def price_problems(records: tuple[Record, ...], posted: Posted, tariff: float) -> Iterator[Problem]:
    """`tariff` is the config's price. A market that has used no other needs none posted."""
    mark = records[-1].price_mark if records else None
    posts = posted.price_posts
    if mark and mark.is_lost and posts and (lost := posts.lost(mark, records[-1].interval + 1)):
        span = f"from interval {lost[0].first} up to interval {lost[-1].end - 1}"
        message = f"Prices {span} were lost. Intervals are stale without them."
        yield problem(code="prices_missing", severity="warning", message=message)
        return
    if (
        not mark
        and (restored := posted.restored)
        and any(
            record.interval >= restored.interval and record.committed_at < restored.at for record in records
        )
    ):
        message = "The posted prices are from an old backup, so any that were posted after it are lost."
        yield problem(code="prices_missing", severity="warning", message=message)
        return
    if not records or records[-1].wholesale_price != tariff:
        return
    had_others = any(record.wholesale_price not in (None, tariff) for record in records)
    if had_others and posted.wholesale_price(records[-1].interval + 1) is None:
        message = f"The posted prices have run out or been lost, so the config's {tariff:g} is in use."
        yield problem(code="prices_missing", severity="warning", message=message)


def nomination_problems(head: Record | None, posted: Posted) -> Iterator[Problem]:
    mark = head.nomination_mark if head else None
    if head and mark and mark.is_lost and (lost := posted.nomination_posts.lost(mark, head.interval + 1)):
        message = f"Nominations from interval {lost[0].first} up to interval {lost[-1].end - 1} were lost."
        yield problem(code="nominations_lost", severity="critical", message=message)


def forecast_problems(head: Record, day_ahead: str) -> Iterator[Problem]:
    """`day_ahead` is the auditor's word. An island, or a market with a flat tariff, needs no such file."""
    if day_ahead == "run_out":
        why = "the auditor's file is unusable, or has none for the coming day"
    elif day_ahead == "no_file" and head.price_mark:
        why = "wholesale prices are posted here, but the auditor's config names no `day_ahead` file"
    else:
        return
    message = f"The outlook has no day-ahead prices: {why}."
    yield problem(code="no_day_ahead", severity="warning", message=message)


def participation_problems(head: Record, homes_needed: int | None, new_homes: int = 0) -> Iterator[Problem]:
    """It is critical once half of the homes that could be spared are missing."""
    counted = head.homes_enrolled - new_homes
    left_out = counted - head.homes
    if head.status != "fresh" or left_out <= _MANY_LEFT_OUT * counted:
        return
    message = f"Only {head.homes:,} of {counted:,} homes took part in interval {head.interval}."
    if homes_needed is not None and head.homes < homes_needed:  # only a leader knows how many are new
        message += " Some of the others have yet to run."
        homes_needed = None
    is_near = homes_needed is not None and head.homes - homes_needed <= left_out
    if homes_needed is not None:
        message += f" With fewer than {homes_needed:,}, no price can be set."
    yield problem(
        code="participation_low",
        severity="critical" if is_near else "warning",
        message=message,
        extent=_doublings(left_out),
    )


def lowered_share_problems(head: Record, lowered: LoweredShare | None) -> Iterator[Problem]:
    if lowered and head.interval < lowered.last_interval:
        message = (
            f"The board has lowered the least share of homes to {lowered.share:.0%}. "
            f"That ends by itself after interval {lowered.last_interval}."
        )
        yield problem(code="share_lowered", severity="warning", message=message)


def low_share_problems(head: Record, allowance: Allowance | None) -> Iterator[Problem]:
    """It lasts while the share is in use, and for as long as an hour's intervals or fewer are left."""
    if allowance is None or allowance.last_used is None:
        return
    is_in_use = allowance.last_used >= head.interval
    is_nearly_spent = allowance.left <= HOUR
    if not (is_in_use or is_nearly_spent):
        return
    when = "has fallen" if is_in_use else f"last fell in interval {allowance.last_used},"
    message = (
        f"For lack of homes, the least share {when} by itself to {LOW_SHARE:.0%}. "
        f"Of the {allowance.in_30_days} intervals that may have that in 30 days, {allowance.left} are left."
    )
    is_critical = is_in_use and is_nearly_spent
    yield problem(code="low_share", severity="critical" if is_critical else "warning", message=message)


def cure_for_an_outage(connected_share: float, enrolled: int, needed: int, min_homes: int) -> Iterator[str]:
    """Yields advice if the hosts that are away explain too few homes, and a lower share would clear."""
    share = math.floor(100 * _SURE_TO_TAKE_PART * connected_share) / 100
    if connected_share < 1 and max(1, min_homes) <= share * enrolled < needed:
        yield (
            "No broker or concentrator is down. If a carrier's outage keeps those hosts away, ask the board "
            f"to run: hushgrid enroll DIR outage --min-share {share:g} (that ends by itself)."
        )


def _doublings(amount: float) -> int:
    """Returns the extent of a problem whose size wanders, so that not every small rise counts as worse."""
    return math.ceil(abs(amount)).bit_length()
