"""Where a host's bids come from, and where its setpoints go."""

from typing import Protocol

from hushgrid.market.bids import Bids
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Index


class Equipment(Protocol):
    """Calls come one at a time, and should return quickly. A read of the bids that hangs is abandoned."""

    def bids(self, interval: int, agents: Index) -> Bids:
        """The agents' bids as they stand at this interval's gate closure."""

    def act(self, setpoints: Setpoints) -> None: ...
