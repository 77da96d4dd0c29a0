"""How long a host has lately waited for its bids to be saved."""

from hushgrid.protocol import timeouts


class DiskSpeed:
    def __init__(self) -> None:
        self.saving_s: float | None = None
        """The longest wait of the newest interval, or before any that of a trial. None until that is over."""
        self._interval = -1

    @property
    def is_slow(self) -> bool:
        return (self.saving_s or 0.0) > timeouts.PROMPT_S

    def note(self, interval: int, waited_s: float, agents: int) -> None:
        """Only a single agent's wait counts, since a larger host's is mostly that of reading its bids."""
        earlier_s = self.saving_s or 0.0 if interval == self._interval else 0.0
        self._interval, self.saving_s = interval, max(earlier_s, waited_s) if agents == 1 else 0.0
