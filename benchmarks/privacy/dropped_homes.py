"""How often the auditor warns of a home that is dropped often, with and without cause, and what that costs.

Each interval has three sets, with a bench between them. Homes crash at random: half of them before the first
set, and half between sets. A tenth of a percent are switched off for days. Cheats begin after a day.
"""

import argparse
import time

import numpy as np

from hushgrid.protocol.auditor.log import Begun, IntervalLog, SetFixed
from hushgrid.protocol.auditor.rules import bench_size
from hushgrid.protocol.auditor.warnings import WINDOW, Lookout
from hushgrid.protocol.record import pack_agents, pack_flags

VICTIMS = 20
CHEATS = {
    "from a later set of each interval": (1, 1),
    "from every 2nd interval": (2, 0),
    "from every 5th": (5, 0),
    "from every 10th": (10, 0),
    "from every 12th": (12, 0),
    "from every 20th": (20, 0),
}
"""Every how many intervals, and from which set on."""


def interval_log(interval: int, homes: int, churn: float, draw: np.random.Generator) -> IntervalLog:
    """The victims come first, cheat by cheat."""
    gone_from = np.where(draw.random(homes) < churn, draw.choice([0, 0, 1, 2], homes), 3)
    if interval // (2 * WINDOW) % 2:
        gone_from[-homes // 1000 :] = 0
    for cheat, (every, first_set) in enumerate(CHEATS.values()):
        if interval >= WINDOW and interval % every == 0:
            victims = gone_from[cheat * VICTIMS : (cheat + 1) * VICTIMS]
            np.minimum(victims, first_set, out=victims)
    entries = [Begun(interval, b"", 0.0)]
    for number in range(3):
        present = gone_from > number
        bench = draw.choice(np.flatnonzero(present), bench_size(homes), replace=False)
        packed = pack_flags(present), pack_flags(~present)
        entries.append(
            SetFixed(interval, number + 1, 0, b"", *packed, int(present.sum()), pack_agents(bench))
        )
        gone_from[bench] = 0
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
