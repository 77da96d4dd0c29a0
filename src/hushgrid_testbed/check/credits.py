"""Whether the ledger says truly who acted on each record, since members are paid by that.

A participant has *followed* a fresh record if its devices acted on their fresh setpoints, and it had not
opted out. The next record's `not_acted` must list every participant that has not, and none that has.
"""

from typing import NamedTuple

import numpy as np

from hushgrid.market.bids import Bids
from hushgrid.market.device_names import OPTED_OUT
from hushgrid.market.units import Flags
from hushgrid_testbed.check.devices import Blame, Conduct, Offers
from hushgrid_testbed.check.participation import Excuses
from hushgrid_testbed.check.records import Entry


class _Deeds(NamedTuple):
    """What is certain of one interval's participants, by agent. A lost row shows neither."""

    interval: int
    followed: Flags
    idle: Flags


class Credits:
    """Follows the records in order."""

    def __init__(self, excuses: Excuses) -> None:
        self._excuses = excuses
        self._last: _Deeds | None = None

    def judge(self, entry: Entry, taking_part: Flags, blame: Blame) -> None:
        last, self._last = self._last, None
        if last is None or last.interval != entry.interval - 1 or entry.not_acted is None:
            return
        listed = np.zeros_like(taking_part)
        listed[entry.not_acted] = True
        blame.agents(3, last.idle & ~listed, "not_acted lacks an agent that did not follow the record before")
        could_say_so = taking_part & ~self._excuses.may_hear_late(last.interval)
        blame.agents(
            3,
            last.followed & could_say_so & listed,
            "not_acted lists an agent that followed the record before",
        )

    def note(self, entry: Entry, taking_part: Flags, bids: Bids, offers: Offers, conduct: Conduct) -> None:
        """An agent that crashed may have acted, and said so, and then have lost the row that showed it."""
        if entry.status != "fresh":
            return

        def having(devices: Flags) -> Flags:
            return np.bincount(offers.agent[devices & offers.made], minlength=len(taking_part)) > 0

        acted = conduct.fresh & ~np.isnan(conduct.acted_at)
        opted_out = np.zeros_like(taking_part)
        opted_out[bids.agent[np.array([name == OPTED_OUT for name in bids.names], np.bool_)[bids.device]]] = (
            True
        )
        up, _ = self._excuses.stayed_up_and_healthy(entry.interval)
        up &= self._excuses.stayed_up_and_healthy(entry.interval + 1)[0]
        up &= ~self._excuses.disk_lost(entry.interval)
        followed = taking_part & having(acted) & ~having(~acted) & ~opted_out
        held = having(conduct.has_row & ~conduct.fresh) | (having(offers.made) & ~having(acted))
        idle = taking_part & (opted_out | (up & held))
        self._last = _Deeds(entry.interval, followed, idle)
