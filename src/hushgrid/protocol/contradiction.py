"""Whether a fresh record agrees with itself and with its pass. Leader, auditor and devices all ask."""

import math

from hushgrid.market.bracket import Bracket, bracket_at, bracket_between
from hushgrid.market.connection import with_grid
from hushgrid.market.units import Limits, balance_tolerance_kw
from hushgrid.protocol.messages import Announce, Contradiction
from hushgrid.protocol.record import Record


def contradiction(record: Record, announce: Announce | None, limits: Limits) -> Contradiction | None:
    """`announce` is that of the record's pass, unless a host has lost it."""
    claimed, bound_kw = record.bracket, record.bound_kw
    if claimed is None or bound_kw is None:
        return "no_bracket"
    if announce and not (claimed.price_lo in announce.probes and claimed.price_hi in announce.probes):
        return "off_the_ladder"
    due = _bracket_due(with_grid(claimed, record.grid, limits), bound_kw, record.rounding_kw, limits)
    if due is None:
        return "no_bracket"
    if not math.isclose(claimed.fill, due.fill, abs_tol=1e-12):
        return "wrong_fill"
    if not math.isclose(claimed.price, due.price, abs_tol=1e-12):
        return "wrong_price"
    scheduled_kw = record.homes_kw + sum(record.generators.values())
    if not abs(scheduled_kw - claimed.net_kw) <= balance_tolerance_kw(record.supply_kw):
        return "wrong_sums"
    if record.grid and not record.grid.gives(record.import_kw, record.over_limit_kw, due, limits):
        return "wrong_sums"
    return None


def _bracket_due(claimed: Bracket, bound_kw: float, rounding_kw: float, limits: Limits) -> Bracket | None:
    """What the record's own prices and totals imply. Its error bound must leave no doubt of that."""
    short_kw, long_kw = claimed.total_lo_kw, claimed.total_hi_kw
    if claimed.price_lo == claimed.price_hi:
        balanced = 0 <= bound_kw <= rounding_kw and abs(short_kw) <= bound_kw + rounding_kw
        return bracket_at(claimed.price_lo, short_kw, limits) if balanced else None
    if not 0 <= bound_kw < min(short_kw, -long_kw):
        return None
    return bracket_between(claimed.price_lo, claimed.price_hi, short_kw, long_kw, limits)
