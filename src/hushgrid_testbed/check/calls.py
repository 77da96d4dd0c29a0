"""Every call to the hosts' equipment, as a witness outside the hosts saw it. No fault can take one back."""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Flags, Index
from hushgrid_testbed.check.verdict import Findings


class Calls:
    def __init__(self, by_host: Iterable[Iterable[Setpoints]], found: Findings) -> None:
        """Judges each host's calls, which are given in the order in which it made them."""
        self._told: defaultdict[str, list[Index]] = defaultdict(list)
        """By a record's hash: the agents whose devices were told of it."""
        for calls in by_host:
            self._judge(calls, found)

    def told_of(self, record_hash: str, agents: int) -> Flags:
        told = np.zeros(agents, np.bool_)
        for own in self._told[record_hash]:
            told[own] = True
        return told

    def _judge(self, calls: Iterable[Setpoints], found: Findings) -> None:
        newest, fresh_kw = -1, dict[tuple[int, str], float]()
        for told in calls:

            def blame(what: str, told: Setpoints = told) -> None:
                found.add(3, told.interval, f"{what} (of agents {np.unique(told.agent)[:3].tolist()})")

            if told.hash is None:
                if not told.stale_for.all():
                    blame("a device took a setpoint as fresh without a record")
                continue
            self._told[told.hash].append(np.unique(told.agent))
            if told.interval < newest:
                blame("a device acted on an older record after a newer one")
            if told.interval != newest:
                newest, fresh_kw = told.interval, {}
            rows = np.flatnonzero(told.stale_for == 0)
            devices = zip(
                told.agent[rows].tolist(), (told.names[at] for at in told.device[rows]), strict=True
            )
            now_kw = dict(zip(devices, told.setpoint_kw[rows].tolist(), strict=True))
            if any(fresh_kw.setdefault(device, kw) != kw for device, kw in now_kw.items()):
                blame("a device arrived at another setpoint after a restart")
