"""Holds one record, and its participants' setpoints, against the bids and the central solver."""

import numpy as np

from hushgrid.market.units import Flags, Floats
from hushgrid_testbed.check.central import Curves, Imbalance, Optimum, solve
from hushgrid_testbed.check.devices import Blame, Conduct, Offers
from hushgrid_testbed.check.evidence import Terms
from hushgrid_testbed.check.grid import judge_import
from hushgrid_testbed.check.records import IMBALANCES, Entry

BID_RESOLUTION_KW = 1e-7
"""An agent's power counts to a tenth of a milliwatt, so a total this near zero for each agent is zero."""
_MOST_ROUNDING_KW = 5e-7
"""No proof rounds an agent's power by more, so a record's `bound_kw` is believed up to this for each."""
_WATT_KW = 0.001
_TOLERANCES_FOR_THE_LEFT_OUT = 5
"""Promise 5 lets 0.5% of the homes be left out, so an imbalance may be off by that share of demand."""


def price_tolerance(price: float) -> float:
    return max(abs(price) / 200, 0.01)


def power_tolerance_kw(device_kw: Floats) -> float:
    """A thousandth of demand, and at least a watt."""
    return max(float(np.maximum(device_kw, 0.0).sum()) / 1000, _WATT_KW)


def judge_fresh(
    terms: Terms, entry: Entry, taking_part: Flags, offers: Offers, conduct: Conduct, blame: Blame
) -> tuple[Flags, Floats]:
    """Returns the devices whose own price is right, and the power that each is scheduled."""
    if entry.price is None or entry.price_lo is None or entry.price_hi is None or entry.fill is None:
        blame.say(2, "a fresh record lacks its price, price_lo, price_hi or fill")
        return np.zeros(len(offers.agent), np.bool_), np.zeros(len(offers.agent))
    slack_kw = _slack_kw(entry, taking_part)
    truth = solve(offers.curves_of(taking_part), terms.price_floor, terms.price_cap, slack_kw)
    _judge_price(terms, entry.price, truth, blame)

    if not 0 <= entry.fill <= 1:
        blame.say(2, f"fill is {entry.fill:.10g}, which is not between 0 and 1")
    if entry.price_lo > entry.price_hi:
        blame.say(2, "price_lo is above price_hi")
    bracket = entry.price_lo, entry.price_hi
    from_kw, to_kw = (_power_kw(terms, offers.public, price) for price in bracket)
    judge_import(
        entry, offers.public, from_kw + entry.fill * (to_kw - from_kw), price_tolerance(entry.price), blame
    )
    from_kw, to_kw = (_power_kw(terms, offers.curves, price) for price in bracket)
    _judge_certified(entry, (from_kw, to_kw), taking_part, offers, blame)
    implied_kw = offers.by_device(from_kw + entry.fill * (to_kw - from_kw))
    scheduled = offers.made & taking_part[offers.agent]
    followed = scheduled & conduct.fresh
    blame.devices(
        3,
        followed & (np.abs(conduct.setpoint_kw - implied_kw) > offers.rounding_kw),
        "a setpoint is not the one that the record and the saved bid give",
        setpoint_kw=conduct.setpoint_kw,
        implied_kw=implied_kw,
    )
    # A lost row is excused or blamed elsewhere. The schedule must be right with it either way.
    power_kw = np.where(followed, conduct.setpoint_kw, np.where(scheduled, implied_kw, 0.0))
    _judge_choices(entry.price, scheduled, power_kw, offers, blame)
    _judge_totals(terms, entry, taking_part, power_kw, offers, blame)
    return _within_tolerance(conduct.own_price, truth), power_kw


def _slack_kw(entry: Entry, agents: Flags) -> float:
    """Returns how far from zero these agents' total may be, and still balance."""
    count = int(agents.sum())
    return min(max(entry.bound_kw or 0.0, BID_RESOLUTION_KW * count), _MOST_ROUNDING_KW * count)


def _power_kw(terms: Terms, curves: Curves, price: float) -> Floats:
    """A price beyond the cap stands for the cap, seen from above."""
    if price > terms.price_cap:
        return curves.least_kw(terms.price_cap)
    return curves.most_kw(max(price, terms.price_floor))


def judge_quorum(terms: Terms, taking_part: Flags, counted: Flags, may_fall: bool, blame: Blame) -> bool:
    """Judges a fresh record, and returns whether it needed the low share.

    `counted` are the agents that count towards `min_share`.
    """
    homes, fewest = int((taking_part & ~terms.generator).sum()), terms.fewest_homes(counted, may_fall)
    if homes < fewest:
        blame.say(4, f"fresh with {homes} homes taking part; min_homes and min_share ask {fewest:g}")
    return homes < terms.fewest_homes(counted)


def judge_imbalance(terms: Terms, entry: Entry, taking_part: Flags, offers: Offers, blame: Blame) -> None:
    """A shortage or surplus must be true of the record's participants, and of the size given."""
    truth = solve(offers.curves_of(taking_part), terms.price_floor, terms.price_cap)
    if not isinstance(truth, Imbalance):
        blame.say(4, f"refused as a {entry.reason}, but its participants balance at {truth.lowest:.6g}")
    elif truth.reason != entry.reason:
        blame.say(4, f"refused as a {entry.reason}, but there is a {truth.reason}")
    elif not _is_its_size(terms, entry, truth, taking_part, offers):
        blame.say(4, f"imbalance_kw is {entry.imbalance_kw}, and the truth is {truth.net_kw:.10g}")


def _is_its_size(
    terms: Terms, entry: Entry, truth: Imbalance, agents: Flags, offers: Offers, tolerances: int = 1
) -> bool:
    curves = offers.curves
    row_kw = curves.least_kw(terms.price_cap) if truth.net_kw > 0 else curves.most_kw(terms.price_floor)
    allowed_kw = tolerances * power_tolerance_kw(offers.by_device(row_kw)[agents[offers.agent]])
    return entry.imbalance_kw is not None and abs(entry.imbalance_kw - truth.net_kw) <= allowed_kw


def judge_refusal(terms: Terms, entry: Entry, healthy: Flags, at_most: Flags, blame: Blame) -> None:
    """Judges a stale record that no fault excuses. Enough healthy homes must get a price, or an imbalance.

    `at_most` are the healthy agents, and those that may be healthy again although they still have an excuse.
    """
    if entry.reason in IMBALANCES:
        return
    if _enough_homes(terms, entry, healthy) and not _may_lack_cover(terms, entry, healthy, at_most):
        blame.say(5, f"stale for {entry.reason!r}, with no fault to explain it")


def judge_against_all(
    terms: Terms, entry: Entry, taking_part: Flags, awaited: Flags, offers: Offers, blame: Blame
) -> None:
    """Holds a price or an imbalance against that of the same interval with no `awaited` agent left out.

    A server's fault may cost an interval, but it excuses no false answer.
    """
    missing = awaited & ~taking_part
    if not missing.any():
        return
    everyone = taking_part | missing
    curves, limits = offers.curves_of(everyone), (terms.price_floor, terms.price_cap)
    if entry.status == "fresh" and entry.price is not None:
        truth = solve(curves, *limits, _slack_kw(entry, everyone))
        said, is_true = f"a price of {entry.price:.6g}", _within_tolerance(np.array([entry.price]), truth)[0]
    elif entry.reason in IMBALANCES:
        truth = solve(curves, *limits)
        said = f"a {entry.reason} of {abs(entry.imbalance_kw or 0.0):.6g} kW"
        is_true = (
            isinstance(truth, Imbalance)
            and truth.reason == entry.reason
            and _is_its_size(terms, entry, truth, everyone, offers, _TOLERANCES_FOR_THE_LEFT_OUT)
        )
    else:
        return
    if not is_true:
        what = f"there is {said}, and not {_described(truth)}, only because healthy agents were left out"
        first = int(
            (missing & terms.generator).argmax() if missing[terms.generator].any() else missing.argmax()
        )
        role = "generator" if terms.generator[first] else "home"
        blame.say(5, f"{what}: it would differ with {role} {first} ({missing.sum()} in all)")


def _described(truth: Optimum | Imbalance) -> str:
    if isinstance(truth, Imbalance):
        return f"a {truth.reason} of {abs(truth.net_kw):.6g} kW"
    return f"a price of {truth.middle:.6g}"


def could_clear(terms: Terms, entry: Entry, agents: Flags, offers: Offers) -> bool:
    if not _enough_homes(terms, entry, agents):
        return False
    return not isinstance(solve(offers.curves_of(agents), terms.price_floor, terms.price_cap), Imbalance)


def _enough_homes(terms: Terms, entry: Entry, agents: Flags) -> bool:
    return int((agents & ~terms.generator).sum()) >= terms.fewest_homes(terms.enrolled_in(entry.interval))


def _may_lack_cover(terms: Terms, entry: Entry, healthy: Flags, at_most: Flags) -> bool:
    """A home needs two of its twelve neighbours. Once half are gone, more than 0.2% of homes have fewer.

    With a `min_share` of a half or more, such an interval has too few homes anyway.
    """
    if entry.reason == "too_little_cover" and any(map(terms.lacks_cover, (healthy, at_most))):
        return True
    most_are_gone = max(healthy.mean(), healthy[~terms.generator].mean()) < 0.5
    return bool(most_are_gone) and entry.reason in ("too_little_cover", "too_few_homes", "deadline")


def _judge_certified(
    entry: Entry, rows_kw: tuple[Floats, Floats], taking_part: Flags, offers: Offers, blame: Blame
) -> None:
    """The record's two totals must be the participants' true ones, within its own bound."""
    counted = taking_part[offers.row_agent]
    for name, total_kw, row_kw in zip(
        ("total_lo_kw", "total_hi_kw"), (entry.total_lo_kw, entry.total_hi_kw), rows_kw, strict=True
    ):
        true_kw = float(row_kw[counted].sum())
        rounding_kw = BID_RESOLUTION_KW * int(taking_part.sum()) + float(offers.rounding_kw.max(initial=0.0))
        if (
            total_kw is None
            or entry.bound_kw is None
            or abs(total_kw - true_kw) > entry.bound_kw + rounding_kw
        ):
            blame.say(1, f"{name} is {total_kw} give or take {entry.bound_kw}, and the truth {true_kw:.10g}")


def _within_tolerance(prices: Floats, truth: Optimum | Imbalance) -> Flags:
    if isinstance(truth, Imbalance):
        return np.zeros(len(prices), np.bool_)
    nearest = np.clip(prices, truth.lowest, truth.highest)
    within: Flags = np.abs(prices - nearest) <= np.maximum(np.abs(nearest) / 200, price_tolerance(0.0))
    return within


def _judge_price(terms: Terms, price: float, truth: Optimum | Imbalance, blame: Blame) -> None:
    if not terms.price_floor <= price <= terms.price_cap:
        blame.say(2, f"the price {price:.10g} is beyond the floor or the cap")
    if isinstance(truth, Imbalance):
        blame.say(4, f"fresh, but its participants have a {truth.reason} of {abs(truth.net_kw):.6g} kW")
    elif abs(price - truth.nearest(price)) > price_tolerance(truth.nearest(price)):
        blame.say(2, f"the price is {price:.6g}, and the nearest optimum {truth.nearest(price):.6g}")


def _judge_choices(price: float, scheduled: Flags, power_kw: Floats, offers: Offers, blame: Blame) -> None:
    low, high = price - price_tolerance(price), price + price_tolerance(price)
    most_kw = offers.by_device(offers.curves.most_kw(low))
    least_kw = offers.by_device(offers.curves.least_kw(high))
    unwanted = (power_kw > most_kw + offers.rounding_kw) | (power_kw < least_kw - offers.rounding_kw)
    blame.devices(
        2,
        scheduled & unwanted,
        f"a device would not choose its setpoint at any price near {price:.8g}",
        setpoint_kw=power_kw,
        least_kw=least_kw,
        most_kw=most_kw,
    )
    curves = offers.curves
    steps = (curves.price_lo == curves.price_hi) & (curves.price_lo >= low) & (curves.price_lo <= high)
    steps &= (curves.p_max_kw > curves.p_min_kw) & (scheduled & ~unwanted)[offers.row_seat]
    if steps.sum() > 1:
        _judge_ties(steps, most_kw - power_kw, power_kw - least_kw, offers, blame)


def _judge_ties(steps: Flags, shed_kw: Floats, kept_kw: Floats, offers: Offers, blame: Blame) -> None:
    """All steps at one price must have shed the same share of their height.

    A device may have other rows that move within tolerance too, and only its sum is known. So each step
    has a range of possible shares: it shed no more than its device did, and kept no more than its device
    did. The ranges at one price must have a point in common.
    """
    prices, tie = np.unique(offers.curves.price_lo[steps], return_inverse=True)
    pairs, pair = np.unique(offers.row_seat[steps] * len(prices) + tie, return_inverse=True)
    seat, tie = np.divmod(pairs, len(prices))
    height_kw = np.bincount(pair, offers.curves.p_max_kw[steps] - offers.curves.p_min_kw[steps])
    at_least, at_most = np.zeros(len(prices)), np.ones(len(prices))
    with np.errstate(over="ignore"):
        np.maximum.at(at_least, tie, 1 - (kept_kw[seat] + offers.rounding_kw[seat]) / height_kw)
        np.minimum.at(at_most, tie, (shed_kw[seat] + offers.rounding_kw[seat]) / height_kw)
    if (at_least > at_most).any():
        worst = int((at_least - at_most).argmax())
        shares = f"one gave up {at_most[worst]:.4%} of its step, another {at_least[worst]:.4%}"
        blame.say(2, f"devices tied at {prices[worst]:.8g} do not share pro rata: {shares}")


def _judge_totals(
    terms: Terms, entry: Entry, taking_part: Flags, power_kw: Floats, offers: Offers, blame: Blame
) -> None:
    residual_kw = entry.residual_kw or 0.0
    allowed_kw = power_tolerance_kw(np.append(power_kw, residual_kw))
    net_kw = float(power_kw.sum()) + residual_kw - (entry.import_kw or 0.0)
    if abs(net_kw) > allowed_kw:
        what = "setpoints and the grid's bid" if entry.grid_terms else "setpoints"
        blame.say(1, f"the participants' {what} sum to {net_kw:.6g} kW, and {allowed_kw:.6g} is allowed")
    agent_kw = np.bincount(offers.agent, power_kw, len(taking_part))
    homes_kw = float(agent_kw[~terms.generator].sum())
    if abs(entry.homes_kw - homes_kw) > allowed_kw:
        blame.say(1, f"homes_kw is {entry.homes_kw:.10g}, and the homes' setpoints sum to {homes_kw:.10g}")
    generators = np.flatnonzero(terms.generator & taking_part).tolist()
    if strangers := entry.generators.keys() - set(generators):
        blame.say(1, f"the schedule has agent {min(strangers)}, which is not a generator that took part")
    if unlisted := set(generators) - entry.generators.keys():
        blame.say(1, f"the schedule lacks generator {min(unlisted)}, which took part")
    for agent in generators:
        listed_kw = entry.generators.get(agent, 0.0)
        if abs(listed_kw - agent_kw[agent]) > _WATT_KW:
            blame.say(1, f"generator {agent} is scheduled {listed_kw:.10g} kW, set to {agent_kw[agent]:.10g}")
            break
