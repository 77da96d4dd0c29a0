"""When to send again something that has not been answered: soon at first, and then ever more rarely."""

from dataclasses import dataclass

_FIRST_WAIT_S = 0.15
_GROWTH = 1.3
_LONGEST_WAIT_S = 5.0


@dataclass
class Resend:
    """A new one is due at once."""

    due_at: float = -float("inf")
    wait_s: float = _FIRST_WAIT_S

    def sent(self, now: float) -> None:
        self.due_at = now + self.wait_s
        self.wait_s = min(_GROWTH * self.wait_s, _LONGEST_WAIT_S)
