"""What the ramp limit costs, and how well a schedule is kept."""

from collections.abc import Iterator

import numpy as np

from benchmarks.closed_loop.scheduling.optimum import optimum
from benchmarks.closed_loop.scheduling.play import COUNTED, USUAL_RAMP, Market, Run, half_hours
from benchmarks.closed_loop.scheduling.season import MW_A_KW, Season, Unsteered
from hushgrid.market.shaping import NO_RAMP


def smoothing(season: Season) -> Iterator[dict[str, object]]:
    """A schedule is feasible if some run of the same week has had its half hours."""
    unsteered = Market(season, NO_RAMP, kind=Unsteered).play_until()
    ramped = Market(season).play_until()
    yield figures("unsteered", season, unsteered, unsteered)
    yield figures("no ramp limit", season, Market(season, NO_RAMP).play_until(), unsteered)
    yield figures("defaults", season, ramped, unsteered)
    for name, other in ("its own schedule", ramped), ("the unsteered schedule", unsteered):
        market = Market(season)
        market.nominate(market.interval, half_hours(other.import_kw[market.interval :]))
        run = market.play_until()
        misses = np.abs(half_hours((run.import_kw - other.import_kw)[COUNTED]))
        within = (misses <= 0.02 * np.abs(run.import_kw[COUNTED]).mean()).mean()
        yield figures(name, season, run, unsteered) | {"half_hours_within_2_percent": round(100 * within, 1)}
    yield figures("perfect knowledge", season, optimum(season, ramped, USUAL_RAMP), unsteered)


def figures(case: str, season: Season, run: Run, unsteered: Run) -> dict[str, object]:
    """Money is in thousands a day."""
    import_mw, prices = run.import_kw[COUNTED] * MW_A_KW, season.prices[COUNTED]
    steps_mw, daily_prices = np.abs(np.diff(import_mw)), prices.reshape(7, -1)
    below_the_mean = (daily_prices.mean(1, keepdims=True) - daily_prices).ravel()
    return {
        "case": case,
        "saving": round(unsteered.cost(season) - run.cost(season), 1),
        "against_buying_evenly": round(float(below_the_mean @ import_mw) / 12 / 7 / 1000, 1),
        "steps_under_100_mw_percent": round(100 * (steps_mw < 100).mean(), 2),
        "largest_step_mw": round(steps_mw.max()),
        "peak_mw": round(import_mw.reshape(-1, 3).mean(1).max()),
        "off_wholesale_percent": round(100 * (np.abs(run.price[COUNTED] - prices) > 5.5).mean(), 1),
        "breach": round(run.breach[COUNTED].max(), 3),
    }
