"""The usual price and its spread, learnt from the last day's committed prices.

The usual price is the median, and not the middle of the range. A few cheap hours at noon would pull that
below any night's price, and every car would put off charging until its last moment, all together.
"""

from collections import deque

import numpy as np

from hushgrid.devices.models.model import Outlook
from hushgrid.market.setpoints import Setpoints

REMEMBERED = 288
_FIRST_GUESS = (30.0, 170.0)
_LEAST_SPREAD = 20.0


class PriceMemory:
    def __init__(self) -> None:
        guesses = np.linspace(*_FIRST_GUESS, REMEMBERED)
        # Interleaved, so that forgetting the guesses one by one does not tilt the range.
        self._prices = deque(guesses.reshape(12, -1).T.ravel().tolist(), REMEMBERED)

    def note(self, setpoints: Setpoints) -> None:
        """A stale record only repeats an old price, so it teaches nothing."""
        if setpoints.price is not None and len(setpoints.stale_for) and not setpoints.stale_for.any():
            self._prices.append(setpoints.price)

    def outlook(self, interval_h: float) -> Outlook:
        cheap, usual, dear = np.quantile(self._prices, (0.1, 0.5, 0.9)).tolist()
        return Outlook(interval_h, usual, max(dear - cheap, _LEAST_SPREAD))
