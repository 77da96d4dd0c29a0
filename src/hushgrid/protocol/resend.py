"""When to send again something that has not been answered: soon at first, and then ever more rarely."""

from dataclasses import dataclass

from hushgrid.protocol import timeouts


@dataclass
class Resend:
    """A new one is due at once."""

    due_at: float = -float("inf")
    wait_s: float = timeouts.FIRST_RESEND_S

    def sent(self, now: float) -> None:
        self.due_at = now + self.wait_s
        self.wait_s = min(timeouts.RESEND_GROWTH * self.wait_s, timeouts.LONGEST_RESEND_S)
