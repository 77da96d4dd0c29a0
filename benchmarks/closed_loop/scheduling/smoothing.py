"""What the ramp limit costs, and how well a schedule is kept."""

from collections.abc import Iterator

import numpy as np

from benchmarks.closed_loop.scheduling.optimum import optimum
from benchmarks.closed_loop.scheduling.play import COUNTED, USUAL_RAMP, Market, Run, half_hours
from benchmarks.closed_loop.scheduling.season import MW_A_KW, Season, Unsteered
from hushgrid.market.shaping import NO_RAMP


def smoothing(season: Season) -> Iterator[dict[str, object]]:
    unsteered = Market(season, NO_RAMP, kind=Unsteered).play_until()
    ramped = Market(season).play_until()
    yield figures("unsteered", season, unsteered, unsteered)
    yield figures("no ramp limit", season, Market(season, NO_RAMP).play_until(), unsteered)
    yield figures("defaults", season, ramped, unsteered)
    yield scheduled(season, ramped, unsteered)
    yield figures("perfect knowledge", season, optimum(season, ramped, USUAL_RAMP), unsteered)


def scheduled(season: Season, ramped: Run, unsteered: Run) -> dict[str, object]:
    """It nominates the half hours of another run of the same week, which are therefore feasible."""
    market = Market(season)
    market.nominate(market.interval, half_hours(ramped.import_kw[market.interval :]))
    run = market.play_until()
    misses_kw = np.abs(half_hours((run.import_kw - ramped.import_kw)[COUNTED]))
    within = (misses_kw <= 0.02 * np.abs(run.import_kw[COUNTED]).mean()).mean()
    return figures("a schedule", season, run, unsteered) | {
        "half_hours_within_2_percent": round(100 * within, 1)
    }


def figures(case: str, season: Season, run: Run, unsteered: Run) -> dict[str, object]:
    """Money is in thousands a day."""
    import_mw, prices = run.import_kw[COUNTED] * MW_A_KW, season.prices[COUNTED]
    steps_mw = np.abs(np.diff(import_mw))
    return {
        "case": case,
        "saving": round(unsteered.cost(season) - run.cost(season), 1),
        "steps_under_100_mw_percent": round(100 * (steps_mw < 100).mean(), 2),
        "largest_step_mw": round(steps_mw.max()),
        "peak_mw": round(import_mw.reshape(-1, 3).mean(1).max()),
        "off_wholesale_percent": round(100 * (np.abs(run.price[COUNTED] - prices) > 5.5).mean(), 1),
        "breach": round(run.breach[COUNTED].max(), 3),
    }
