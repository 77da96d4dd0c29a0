"""What one interval gives away about a home, if the operator leaves out the homes that respond as it does.

    .venv/bin/python -m benchmarks.privacy.thin_sets 50000      six minutes

The operator runs 30% of the homes, and knows which devices every other one has. It leaves out as many owners
of the victim's kind of device as it may, and then other homes with something to steer. It opens the 16 prices
that tell most. Errors and guesses are as in `benchmarks.privacy.chosen`, and the baseline knows the device.

The other tables are of the sets that the auditor's own census lets through, if the operator's homes all claim
that device. It favours the operator, who is told the census's secret limit, and is held to no other kind's.
"""

import argparse
import itertools
from bisect import bisect_left
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from functools import partial

import numpy as np

from benchmarks.privacy import chosen
from benchmarks.privacy.chosen import GRID, OWN_SHARE, PRICES
from hushgrid.market.bids import Bids
from hushgrid.market.traits import KINDS
from hushgrid.market.units import Flags, Floats
from hushgrid.protocol.auditor.census import Census
from hushgrid.protocol.auditor.rules import MAX_EXACT
from hushgrid_testbed.attack import markdown
from hushgrid_testbed.attack.gain import Tally
from hushgrid_testbed.attack.slow.regression import INTERVALS_A_DAY
from hushgrid_testbed.attack.statistics import SMALLEST_TARGET_KW
from hushgrid_testbed.scenario.plain_sums import plain_fleet

DEVICES = "battery", "car", "heat_pump"
SHARES = 0.5, 0.75, 0.9
SHARES_FOR_THE_CENSUS = 0.45, 0.75
CANDIDATES = GRID[np.searchsorted(GRID, np.geomspace(5, 600, 64))]
_JUDGED = range(INTERVALS_A_DAY, 2 * INTERVALS_A_DAY, 36)
_MOST_VICTIMS = 5000


def owners(bids: Bids, homes: int) -> Flags:
    """By device and home."""
    of_each = (bids.agent[bids.device == bids.names.index(device)] for device in DEVICES)
    return np.array([np.isin(np.arange(homes), agents) for agents in of_each])


def cover(owns: Flags, device: int, share: float) -> Flags:
    """The homes in the set that are not the operator's. Its own are the first."""
    homes = owns.shape[1]
    honest = np.arange(round(OWN_SHARE * homes), homes)
    order = honest[np.lexsort((~owns.any(axis=0)[honest], ~owns[device, honest]))]
    return np.isin(np.arange(homes), order[round((1 - share) * homes) :])


def cover_by_the_census(
    owns: Flags, device: int, share: float, is_signed: bool, secret: bytes = b""
) -> Flags:
    """Like `cover`, but with as many owners of the device as the census asks for, and one at least."""
    agents, name = np.arange(homes := owns.shape[1]), DEVICES[device]
    is_own = agents < round(OWN_SHARE * homes)
    signed = ((name, int(owns[device].sum())),) * is_signed
    fleet = replace(plain_fleet(homes, 0, homes), homes_with=signed)
    census = Census.after(b"", (owns[device] | is_own) * np.int16(KINDS[name]), fleet, secret)
    like, others = np.flatnonzero(owns[device] & ~is_own), np.flatnonzero(~owns[device] & ~is_own)
    others = others[np.argsort(~owns.any(axis=0)[others], kind="stable")]
    most = round((1 - share) * homes)

    def without(owners: int) -> Flags:
        return ~np.isin(agents, np.r_[like[:owners], others[: most - owners]])

    def is_refused(owners: int) -> bool:
        return not census.is_covered_by(without(owners), ~fleet.active, 0, share)

    return without(bisect_left(range(1, min(most, len(like) - 1) + 1), True, key=is_refused)) & ~is_own


def cover_error(power_kw: Floats, owns: Flags, crowd: Flags) -> Floats:
    """Its covariance. The operator knows the average of the homes that have the same devices."""
    kind = np.packbits(owns, axis=0)[0]
    deviations_kw = power_kw.copy()
    for each in np.unique(kind):
        deviations_kw[kind == each] -= power_kw[kind == each].mean(axis=0)
    return deviations_kw[crowd].T @ deviations_kw[crowd] + 1e-4 * np.eye(power_kw.shape[1])


def best_columns(victims: Floats, error: Floats) -> list[int]:
    """From the two covariances. One price alone never tells much, so they are chosen in pairs."""

    def information(columns: list[int]) -> float:
        at = np.ix_(columns, columns)
        return np.linalg.slogdet(victims[at] + error[at])[1] - np.linalg.slogdet(error[at])[1]

    columns: list[int] = []
    while len(columns) < MAX_EXACT:
        pairs = itertools.combinations(set(range(len(error))) - set(columns), 2)
        columns = max(([*columns, *pair] for pair in pairs), key=information)
    return sorted(columns)


def attack(power_kw: Floats, truth_kw: Floats, owns: Flags, device: int, crowd: Flags) -> list[Tally]:
    """One for each target, and one of the victims that are alone in responding between two prices."""
    victims = np.flatnonzero(owns[device])[: 2 * _MOST_VICTIMS]
    error = cover_error(power_kw, owns, crowd)
    columns = best_columns(np.cov(power_kw[victims].T), error)
    rows = power_kw[np.ix_(victims, columns)] @ chosen.to_errors(error[np.ix_(columns, columns)])
    falls_kw = -np.diff(power_kw[:, columns])
    alone = falls_kw[np.ix_(victims, ~falls_kw[crowd].any(axis=0))].sum(axis=1) > SMALLEST_TARGET_KW
    tallies = chosen.judge(rows, truth_kw[None, :, victims], len(victims) // 2)
    return [*tallies, Tally.of(victims, alone, np.zeros_like(alone))]


def study(
    homes: int,
    judged: range = _JUDGED,
    shares: Sequence[float] = SHARES,
    choose: Callable[[Flags, int, float], Flags] = cover,
) -> Iterator[list[str]]:
    found: dict[tuple[float, int], list[list[Tally]]] = {}
    for interval, (bids, committed) in enumerate(chosen.play("closed loop", homes, judged.stop, seed=1)):
        if interval in judged:
            truth_kw = chosen.targets_kw(bids, committed, chosen.power_kw(bids, homes, PRICES))
            seen = chosen.power_kw(bids, homes, CANDIDATES), truth_kw, owners(bids, homes)
            for share, device in itertools.product(shares, range(len(DEVICES))):
                crowd = choose(seen[2], device, share)
                found.setdefault((share, device), []).append(attack(*seen, device, crowd))
    for (share, device), intervals in found.items():
        yield [f"{share:.0%}", DEVICES[device], *map(_mean_and_worst, zip(*intervals, strict=True))]


def _mean_and_worst(tallies: tuple[Tally, ...]) -> str:
    worst = max((each.gain for each in tallies if each.victims >= 100), default=0.0)
    return f"{100 * sum(tallies, Tally()).gain:.1f} / {100 * worst:.1f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("homes", type=int)
    heading = ["the set holds", "the victim has", *chosen.TARGETS, "part of its curve read exactly, %"]
    print("The mean / the worst of eight times of day.\n")
    homes = parser.parse_args().homes
    print(*markdown.table([heading, *study(homes)]), sep="\n")
    for is_signed, title in (False, "on the members' word"), (True, "with the board's true numbers"):
        rows = study(homes, _JUDGED, SHARES_FOR_THE_CENSUS, partial(cover_by_the_census, is_signed=is_signed))
        print(f"\nThrough the census, {title}.\n", *markdown.table([heading, *rows]), sep="\n")


if __name__ == "__main__":
    main()
