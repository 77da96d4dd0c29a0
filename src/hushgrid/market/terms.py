"""What the board signs about homes' bids: a fee on imports, and each home's envelope.

`rewriting` applies them to a bid.
"""

import math
from dataclasses import dataclass, field, replace
from typing import Self

import numpy as np

from hushgrid.market.units import Floats, Index, among

LEAST_ENVELOPE_KW = 2.0
"""The board signs no smaller one. If everybody else's were zero, the totals would show one home's bid."""
_CROWD_SHARE, ROOM_TO_HIDE_KW, _WIDER_THAN_THE_CROWD = 0.25, 4.0, 1.25
"""A home is hidden if this share of the homes may import so much, or nearly as much as it may.
`benchmarks.chosen_home.thin_cover` measures each."""


@dataclass(frozen=True, eq=False)
class HomeTerms:
    version: int = 0
    """It tells one set of terms from another. Those that begin later have a higher one."""
    first_interval: int = 0
    fee: float = 0.0
    """Per MWh that a home imports."""
    agent: Index = field(default_factory=lambda: np.empty(0, np.int32))
    """Those that have an envelope, ascending, by their numbers in the whole fleet."""
    import_kw: Floats = field(default_factory=lambda: np.empty(0))
    export_kw: Floats = field(default_factory=lambda: np.empty(0))
    """Infinite where there is no limit that way."""

    def with_envelopes(self, import_kw: Floats, export_kw: Floats) -> Self:
        """From limits by agent number."""
        agent = np.flatnonzero(np.isfinite(import_kw) | np.isfinite(export_kw)).astype(np.int32)
        return replace(self, agent=agent, import_kw=import_kw[agent], export_kw=export_kw[agent])

    def only_for(self, agents: Index) -> Self:
        kept = among(self.agent, agents)
        return replace(
            self, agent=self.agent[kept], import_kw=self.import_kw[kept], export_kw=self.export_kw[kept]
        )

    def envelopes_of(self, agents: Index) -> tuple[Floats, Floats]:
        """The import and export limits of each."""
        if not len(self.agent):
            return np.full(len(agents), np.inf), np.full(len(agents), np.inf)
        place = np.minimum(np.searchsorted(self.agent, agents), len(self.agent) - 1)
        listed = self.agent[place] == agents
        import_kw = np.where(listed, self.import_kw[place], np.inf)
        return import_kw, np.where(listed, self.export_kw[place], np.inf)


NO_TERMS = HomeTerms()


def most_hidden_kw(import_kw: Floats) -> float:
    """Returns the widest limit under which a home is hidden among homes with these limits on import."""
    crowd_kw = np.sort(import_kw)[-math.ceil(_CROWD_SHARE * len(import_kw)) :].min(initial=math.inf)
    return round(_WIDER_THAN_THE_CROWD * float(crowd_kw), 3) if crowd_kw < ROOM_TO_HIDE_KW else math.inf
