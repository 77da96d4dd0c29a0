"""When hosts are late in answering a record, so that it is worth sending again.

The missing are *late* once nearly all have replied, and a quarter of that time more has passed. So when
everything is slow, no copy adds to the queue. While a crowd is missing, they are late only once no reply has
come for a patience. Each later round comes when the time since the broadcast has doubled.

A *laggard* is known to be far, or to have a slow disk. Its silence would tell of a loss too late, so it gets
its copies at once, and counts for nothing here.
"""

from collections.abc import Collection

from hushgrid.protocol import timeouts
from hushgrid.protocol.cell.closing import Turnout, turnout

_SHARE_FOR_THE_LAST = 1 / 4


class Wait:
    def __init__(
        self, now: float, hosts: Collection[int], laggards: Collection[int], patience_s: float
    ) -> None:
        self.missing = set(hosts)
        self.patience_s = patience_s
        self._prompt = self.missing.difference(laggards)
        """Those of the missing that are no laggards."""
        self._prompt_at_first = len(self._prompt)
        self._began_at = now
        self.late_at = now + patience_s
        self.is_a_crowd = True

    def heard(self, host: int, now: float) -> None:
        """Takes the reply of a host that is missing."""
        self.missing.remove(host)
        if self.is_a_crowd:
            self._prompt.discard(host)
            self.is_a_crowd = turnout(len(self._prompt), self._prompt_at_first) is not Turnout.NEARLY_ALL
            for_the_last_s = min(_SHARE_FOR_THE_LAST * (now - self._began_at), self.patience_s)
            self.late_at = now + (self.patience_s if self.is_a_crowd else for_the_last_s)

    def next_round_at(self, now: float) -> float:
        return now + min(now - self._began_at, timeouts.LONGEST_RESEND_S)
