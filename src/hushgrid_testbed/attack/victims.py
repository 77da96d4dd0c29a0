"""Who is attacked, and the truth about them. Only the referee may use this."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from hushgrid.market.bids import Bids
from hushgrid.market.units import Flags, Floats
from hushgrid_testbed.attack.view import TO_TARGETS
from hushgrid_testbed.scenario.plain_sums import OpenedSet
from hushgrid_testbed.transcripts.tables import Transcript

ORDINARY, LARGEST, CRASHED, STALLED = "ordinary", "largest", "crashed", "on a stalled host"
LOOKED = "in a look"
LARGEST_SHARE = 0.01


@dataclass(frozen=True, eq=False)
class Played:
    """One interval of a run."""

    record: Mapping[str, Any]
    """Its line of `ledger.jsonl`."""
    transcripts: list[Transcript]
    bids: Bids
    faults: Sequence[Mapping[str, Any]]
    """Its lines of `faults.jsonl`. One with a `label` makes a class of victims of its own."""

    @property
    def decisive(self) -> Transcript:
        """The last pass that was opened, if any was. A later one may have been broken off."""
        return (self._opened_passes or self.transcripts)[-1]

    @property
    def look(self) -> Transcript | None:
        """The one that was opened, if any was."""
        return next((each for each in self.transcripts if each.stands_for), None)

    @property
    def _opened_passes(self) -> list[Transcript]:
        return [each for each in self.transcripts if each.openings and not each.stands_for]

    @property
    def opened_sets(self) -> list[OpenedSet]:
        return [*map(opened_set, self._opened_passes)]


def opened_set(transcript: Transcript) -> OpenedSet:
    exact_kw, blurred_kw = (
        {each.price: each.total_kw for each in transcript.openings if each.exact == exact}
        for exact in (True, False)
    )
    return OpenedSet(np.array([each.opened for each in transcript.agents]), exact_kw, blurred_kw)


def true_targets(bids: Bids, prices: Floats, agents: int) -> Floats:
    powers_kw = [np.bincount(bids.agent, bids.power_kw(price), agents) for price in prices.tolist()]
    return np.stack(powers_kw, axis=1) @ TO_TARGETS


def classes(faults: Sequence[Mapping[str, Any]], home: Flags, power_kw: Floats) -> dict[str, Flags]:
    """The attacker is told a victim's class. The largest have a prior of their own."""
    found = {name: np.zeros_like(home) for name in (LARGEST, CRASHED, STALLED)}
    largest = np.argsort(np.where(home, -power_kw, np.inf))[: int(np.ceil(LARGEST_SHARE * home.sum()))]
    found[LARGEST][largest] = True
    for fault in faults:
        kind = STALLED if fault["kind"] == "slow_host" else CRASHED
        for name in (kind, fault.get("label", kind)):
            found.setdefault(name, np.zeros_like(home))[fault["agents"]] = True
    found = {name: flags & home for name, flags in found.items()}
    return found | {ORDINARY: home & ~found[CRASHED] & ~found[STALLED]}
