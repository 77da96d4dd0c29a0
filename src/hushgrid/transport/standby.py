"""The cells with whose hosts a concentrator keeps sessions, though another runs them.

A handshake costs it a millisecond, so a cell that came to it in a clearing would lose seconds to those. It
makes them between gates instead, for one more cell each time. It sends such hosts no frame and no beacon.
"""

import math
from collections.abc import Collection

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer

_KNOCK_EVERY_S = 900.0  # since a host that has started again calls only those that it hears


class Standby:
    def __init__(self, me: Peer) -> None:
        self._me = me
        self._knocked_at: dict[int, float] = {}
        """By cell that the index names it for, once it has sessions with its hosts."""
        self._was_idle = False
        self.cells: list[int] = []

    def review(self, fleet: Fleet, run: Collection[int], is_idle: bool, now: float) -> int | None:
        """Takes the cells that it runs. Returns another whose hosts are now due a knock, if there is one."""
        named = [cell for cell, own in enumerate(fleet.cell_concentrators) if self._me.number in own]
        known = self._knocked_at | dict.fromkeys(run, now)
        known = {cell: known.get(cell, -math.inf) for cell in named if self._me.role == "concentrator"}
        due = min(known, key=known.__getitem__, default=None) if is_idle and not self._was_idle else None
        if due is not None and now >= known[due] + _KNOCK_EVERY_S:
            known[due] = now
        else:
            due = None
        self._knocked_at = {cell: at for cell, at in known.items() if at > -math.inf}
        self._was_idle, self.cells = is_idle, [cell for cell in self._knocked_at if cell not in run]
        return due
