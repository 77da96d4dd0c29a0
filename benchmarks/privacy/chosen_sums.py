"""Whether normal errors may stand for a crowd: `chosen`'s attack on exact totals, with a fleet's real sums.

    .venv/bin/python -m benchmarks.privacy.chosen_sums 50000      a quarter of an hour

The week is summed many times over. Each time other homes are the operator's, others crash, and the victim
misses other intervals. The victims share those errors, so there is no bound on the gain.
"""

import argparse

import numpy as np
from scipy.sparse import csr_array

from benchmarks.privacy import chosen
from benchmarks.privacy.chosen import OFTEN, OWN_SHARE, PRICES, SLOTS, Week
from hushgrid.market.units import Floats


def real_errors_kw(town: str, homes: int, intervals: int, churns: list[float], times: int) -> Floats:
    """By churn and time, and by slot and price together."""
    draw = np.random.default_rng(2)
    own = draw.random((times, homes)) < OWN_SHARE
    own_mean = own / own.sum(axis=1, keepdims=True)
    others = (~own).astype(float)
    weights = np.array([chosen.weights(OFTEN, intervals, draw) for _ in range(times)])
    errors_kw = np.zeros((len(churns), times, SLOTS, len(PRICES)))
    for interval, (bids, _) in enumerate(chosen.play(town, homes, intervals, seed=1)):
        now_kw = chosen.power_kw(bids, homes, PRICES)
        usual_kw, all_kw = own_mean @ now_kw, others @ now_kw
        for error_kw, churn in zip(errors_kw, churns, strict=True):
            at = np.divmod(draw.integers(own.size, size=draw.binomial(own.size, churn)), homes)
            crashed = csr_array((others[at], at), own.shape)
            present = others.sum(axis=1) - crashed.sum(axis=1)
            surprise_kw = all_kw - crashed @ now_kw - present[:, None] * usual_kw
            error_kw[:, chosen.slot_of(interval)] += weights[:, interval, None] * surprise_kw
    return errors_kw.reshape(len(churns), times, -1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("homes", type=int)
    add("--town", default="closed loop")
    add("--churn", type=float, nargs="+", default=[0.02, 0.0004])
    add("--times", type=int, default=100)
    arguments, known = parser.parse_args(), 6000
    town, homes = arguments.town, arguments.homes
    week = Week.of(town, homes)
    real_kw = real_errors_kw(town, homes, week.intervals, arguments.churn, arguments.times)
    for churn, errors_kw in zip(arguments.churn, real_kw, strict=True):
        rows = chosen.left_out(week, homes, churn, OFTEN)
        real = errors_kw @ chosen.to_errors(chosen.crowd_error(week, homes, churn, OFTEN))
        for name, errors in (("normal", None), ("real", real[np.arange(homes - known) % len(real)])):
            tallies = zip(chosen.TARGETS, chosen.judge(rows, week.truth_kw, known, errors), strict=True)
            gains = ", ".join(f"{100 * tally.gain:.2f} on {target}" for target, tally in tallies)
            print(f"{homes:,} homes, churn {churn:.2%}, {name} errors: {gains}", flush=True)


if __name__ == "__main__":
    main()
