"""How often the auditor warns of a home that is dropped often, with and without cause, and what that costs.

Each interval has a blurred set and then an exact one. Homes crash at random: half of them before the first
set, and half between the two. A tenth of a percent are switched off for days. Cheats begin after a day.
"""

import argparse
import time

import numpy as np

from hushgrid.protocol.auditor.log import Begun, IntervalLog, Opened, SetFixed
from hushgrid.protocol.auditor.warnings import WINDOW, Lookout
from hushgrid.protocol.record import pack_flags

VICTIMS = 20
CHEATS = {
    "from the blurred set of each interval": (1, {0}),
    "from every 2nd interval": (2, {0, 1}),
    "from every 5th": (5, {0, 1}),
    "from every 10th": (10, {0, 1}),
    "from every 12th": (12, {0, 1}),
    "from every 20th": (20, {0, 1}),
}
"""Every how many intervals, and from which sets."""


def interval_log(interval: int, homes: int, churn: float, draw: np.random.Generator) -> IntervalLog:
    """The victims come first, cheat by cheat."""
    gone_from = np.where(draw.random(homes) < churn, draw.integers(2, size=homes), 2)
    if interval // (2 * WINDOW) % 2:
        gone_from[-homes // 1000 :] = 0
    entries = [Begun(interval, b"", 0.0)]
    for number in range(2):
        present = gone_from > number
        for cheat, (every, sets) in enumerate(CHEATS.values()):
            if interval >= WINDOW and interval % every == 0 and number in sets:
                present[cheat * VICTIMS : (cheat + 1) * VICTIMS] = False
        packed = pack_flags(present), pack_flags(~present)
        entries.append(SetFixed(interval, number + 1, 0, b"", *packed, int(present.sum()), homes))
        entries.append(Opened(interval, number + 1, 0.0, exact=number == 1))
    return IntervalLog(tuple(entries))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("homes", type=int)
    parser.add_argument("--days", type=int, default=7)
    parser.add_argument("--churn", type=float, default=0.02)
    arguments = parser.parse_args()
    lookout, draw, spent_s = Lookout(), np.random.default_rng(1), 0.0
    named_after = np.full(arguments.homes, np.inf)
    for interval in range(arguments.days * WINDOW):
        log = interval_log(interval, arguments.homes, arguments.churn, draw)
        started = time.process_time()
        for warning in lookout.see(log):
            np.minimum.at(named_after, warning.agents, interval + 1 - WINDOW)
        spent_s += time.process_time() - started
    victims, others = np.split(named_after, [VICTIMS * len(CHEATS)])
    print(f"{np.isfinite(others).sum()} of {len(others):,} other homes were named in {arguments.days} days")
    print(f"{1000 * spent_s / (arguments.days * WINDOW):.1f} ms of CPU an interval")
    for cheat, after in zip(CHEATS, victims.reshape(-1, VICTIMS), strict=True):
        named = f"{np.isfinite(after).sum()} of {VICTIMS} named"
        print(f"dropped {cheat}: {named}, the median after {np.median(after):g} intervals")


if __name__ == "__main__":
    main()
