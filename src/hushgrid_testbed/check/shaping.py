"""The ramp limit and the nominations: whether a record has the bands that docs/schedule.md gives it."""

import math
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

import msgspec

from hushgrid_testbed.check.records import Entry
from hushgrid_testbed.scenario.grid import Shaping

_WATT_KW = 0.001


def further_field(entry: Entry, tag: str) -> dict[str, Any]:
    """Returns the map that a record has under that tag. It is empty if there is none."""
    fields = (each for each in entry.later_fields if each.startswith(b"\x92" + msgspec.msgpack.encode(tag)))
    found = msgspec.msgpack.decode(next(fields, b"\x92\xc0\x80"))[1]
    return found if isinstance(found, dict) else {}


def premium_at(entry: Entry, import_kw: float) -> float:
    """Returns what the record's own bands add to the price of a little more import, at that import."""
    assert entry.grid_terms
    shape, net_kw = further_field(entry, "shape"), import_kw - (entry.residual_kw or 0.0)
    premium = 0.0
    for low_kw, high_kw, down_price, up_price in _bands(shape):
        premium += up_price * (net_kw > high_kw)
        premium -= down_price * (net_kw < low_kw and import_kw < entry.grid_terms.target_kw)
    return premium


def edges_kw(entry: Entry) -> list[float]:
    """Returns the imports at which that premium may change."""
    return [
        (entry.residual_kw or 0.0) + kw for band in _bands(further_field(entry, "shape")) for kw in band[:2]
    ]


def _bands(shape: Mapping[str, Any]) -> Iterator[tuple[float, float, float, float]]:
    if (ramp := shape.get("ramp")) and (last_kw := shape.get("last_kw")) is not None:
        yield last_kw - ramp["ramp_kw"], last_kw + ramp["ramp_kw"], ramp["ramp_price"], ramp["ramp_price"]
    if nomination := shape.get("nomination"):
        *_, up_price, down_price = nomination
        yield shape.get("aim_kw", 0.0), shape.get("aim_kw", 0.0), down_price, up_price


class Turnover(NamedTuple):
    """What a fresh record may move from its residual to the fleet, for homes that left, returned or held."""

    least_kw: float = 0.0
    most_kw: float = 0.0


def wrong_bands(
    true: Shaping,
    entry: Entry,
    previous: Entry | None,
    reading_kw: tuple[float, float],
    rounding_kw: float,
    turnover: Turnover,
    target_kw: float,
) -> Iterator[str]:
    """`reading_kw` bounds what the meter read in the interval before. Figures may be off by `rounding_kw`."""
    shape, residual_kw = further_field(entry, "shape"), entry.residual_kw or 0.0
    slack_kw, moved_kw = rounding_kw + _WATT_KW, 0.0
    last_kw: tuple[float, float] | None = None
    if previous and previous.status == "fresh":
        scheduled_kw = previous.homes_kw + sum(previous.generators.values())
        moved_kw = min(
            max(shape.get("last_kw", scheduled_kw) - scheduled_kw, turnover.least_kw), turnover.most_kw
        )
        last_kw = scheduled_kw + moved_kw - _WATT_KW, scheduled_kw + moved_kw + _WATT_KW
    elif previous and not entry.meter_stale:  # the record may have rounded its residual too
        last_kw = reading_kw[0] - residual_kw - 2 * slack_kw, reading_kw[1] - residual_kw + 2 * slack_kw
    ramp = {"ramp_kw": true.ramp_kw, "ramp_price": true.ramp_price} | further_field(entry, "ramp")
    if shape.get("ramp") != (due := ramp if ramp["ramp_kw"] else None):
        yield f"the ramp limit is {shape.get('ramp')}, and should be {due}"
    elif (due or "last_kw" in shape) and not _is_within(shape.get("last_kw"), last_kw):
        yield f"the ramp limit starts from {shape.get('last_kw')} kW, and should from {last_kw}"
    nomination = next((each for each in true.nominations if each.first <= entry.interval < each.end), None)
    if shape.get("nomination") != (listed := nomination and [*msgspec.structs.astuple(nomination)]):
        yield f"the nomination is {shape.get('nomination')}, and should be {listed}"
    elif nomination and nomination.import_kw is not None:
        owed_kw, before_kw = shape.get("owed_kw", 0.0), 0.0
        short_kw = (0.0, 0.0)
        if previous and entry.interval > nomination.first:
            before_kw = further_field(previous, "shape").get("owed_kw", 0.0)
            if last_kw:
                left_kw = nomination.import_kw - residual_kw + (moved_kw if entry.meter_stale else 0.0)
                short_kw = left_kw - last_kw[1] - rounding_kw, left_kw - last_kw[0] + rounding_kw
        if not _is_within(owed_kw - before_kw, short_kw):
            yield f"the nomination's shortfall grew by {owed_kw - before_kw:.10g} kW, and not by {short_kw}"
        left = nomination.end - entry.interval
        aim_kw = nomination.import_kw + owed_kw / left - residual_kw
        for each in true.nominations:
            if due and each.first == nomination.end and each.import_kw is not None:
                ramp_kw = due["ramp_kw"]
                step_kw = min(each.import_kw, target_kw) - min(nomination.import_kw, target_kw)
                beyond_kw = step_kw - min(max(step_kw, -ramp_kw), ramp_kw)
                aim_kw -= min(max(beyond_kw, -left * ramp_kw), left * ramp_kw) / 2 * (1 - 1 / left)
        if not math.isclose(shape.get("aim_kw", 0.0), aim_kw, abs_tol=slack_kw):
            yield f"the nomination aims at {shape.get('aim_kw')} kW of net power, and should at {aim_kw:.10g}"


def _is_within(value: float | None, bounds: tuple[float, float] | None) -> bool:
    if value is None or bounds is None:
        return value is None and bounds is None
    return bounds[0] <= value <= bounds[1]
