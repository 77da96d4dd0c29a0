"""Where a host's bids come from, and where its setpoints go."""

from collections.abc import Callable
from typing import Protocol

from hushgrid.market.bids import Bids
from hushgrid.market.outlook import SignedOutlook
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.terms import HomeTerms
from hushgrid.market.units import Index

TakeOutlook = Callable[[SignedOutlook, HomeTerms], None]
"""Gives equipment the outlook that its next bids are to come from. A host without one is exempt.

The terms are only to plan by. The host itself applies them to the bids."""


class Equipment(Protocol):
    """Calls come one at a time, and should return quickly. One that hangs is abandoned.

    It may also have `told()`, which returns the `Setpoints` that its devices have, or None. A host asks that
    when it starts, in case its disk has lost them or is an old copy. So it must not answer from that disk.
    """

    def bids(self, interval: int, agents: Index) -> Bids:
        """The agents' bids as they stand at this interval's gate closure."""

    def act(self, setpoints: Setpoints) -> None:
        """They replace all earlier ones: a device with no row has none. If it raises, it is called again."""
