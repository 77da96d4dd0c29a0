"""How much of a node's thread each host may use, and which hosts are cut off for using more. No I/O.

A host runs up a debt: the CPU seconds spent on its links and messages. Unlike a rate of messages or bytes,
that prices a costly message fairly, and does not grow while the node is paused or kept waiting for a core.
The debt is paid off in three ways:

- a small share of the time that passes, the same for every host;
- a further share, as large as the host's share of the fleet's agents;
- the time that this node spends sending, if it is a host. Gossip goes in step, so an honest neighbour sends
  about as much as this node does, however many rounds there are.

A host whose debt passes its limit is cut off, and for twice as long each time.
"""

from collections import Counter
from dataclasses import dataclass
from typing import Literal, get_args

from hushgrid.fleet.fleet import Fleet

Offence = Literal[
    "flooding", "sending rubbish", "sending too large a frame", "sending too much",
    "opening too many connections",
]  # fmt: skip

RUBBISH_FINE_S = 0.1
"""Bytes that are no message cost little to refuse, but no honest host sends them."""

_BASE_SHARE = 0.05
_BASE_LIMIT_S = 0.4  # well within a patience, so that no burst can make its victim late
_LIMIT_S_AN_AGENT = 0.003  # the widest pass, arriving all at once after a pause
_LARGEST_CHARGE_S = _BASE_LIMIT_S / 2  # one event is never enough: it may be this machine's own hiccup
_FIRST_CUT_S = 30.0
_FIRST_CUT_FOR_BYTES_S = 600.0  # each return fills the line again, and may cost an interval
_LONGEST_CUT_S = 3600.0
_FORGIVEN_AFTER_S = 3600.0
_ACCUSATION_STANDS_S = 600.0


@dataclass(frozen=True)
class CutOff:
    offence: Offence
    for_s: float
    until: float


@dataclass(slots=True)
class _Account:
    debt_s: float
    charged_at: float
    sending_s: float
    """The node's total when this host was last charged."""


class Accusations:
    """Whom the hosts say that they have cut off. A server only names those, and acts on nobody's word."""

    def __init__(self) -> None:
        self._by_accuser: dict[int, tuple[int, str, float]] = {}

    def note(self, accuser: int, host: int, offence: str, now: float) -> bool:
        """Returns whether it counts. Each host has one at a time."""
        if offence not in get_args(Offence) or now < self._by_accuser.get(accuser, (0, "", now))[2]:
            return False
        self._by_accuser[accuser] = host, offence, now + _ACCUSATION_STANDS_S
        return True

    def named(self, now: float) -> dict[int, str]:
        """Any home can accuse a neighbour, so a lone accuser is named too, and is not taken at its word."""
        standing = [(by, host, why) for by, (host, why, until) in self._by_accuser.items() if now < until]
        accusers = Counter(host for _, host, _ in standing)
        return {
            host: f"{why}, say {accusers[host]} hosts"
            if accusers[host] > 1
            else f"{why}, says only host {by}, so either may be at fault"
            for by, host, why in standing
        }


class Budgets:
    def __init__(self) -> None:
        self._accounts: dict[int, _Account] = {}
        self._latest_cut: dict[int, CutOff] = {}
        self._sending_s = 0.0

    def sent(self, cpu_s: float) -> None:
        """This node spent so long sending. Only a host reports this: a coordinator has no neighbours."""
        self._sending_s += cpu_s

    def charge(self, host: int, cpu_s: float, offence: Offence, fleet: Fleet, now: float) -> CutOff | None:
        """Returns the penalty if this charge is the one that cuts the host off."""
        if self.is_cut_off(host, now):
            return None
        account = self._accounts.get(host)
        if account is None:
            account = self._accounts[host] = _Account(0.0, now, self._sending_s)
        agents = fleet.size_of(host)
        share = _BASE_SHARE + agents / max(1, fleet.agents)
        paid_s = share * (now - account.charged_at) + self._sending_s - account.sending_s
        account.debt_s = max(0.0, account.debt_s - paid_s) + min(cpu_s, _LARGEST_CHARGE_S)
        account.charged_at = now
        account.sending_s = self._sending_s
        if account.debt_s <= _BASE_LIMIT_S + _LIMIT_S_AN_AGENT * agents:
            return None
        return self.cut(host, offence, now)

    def is_cut_off(self, host: int, now: float) -> bool:
        return host in self._latest_cut and now < self._latest_cut[host].until

    def cut_off(self, now: float) -> dict[int, Offence]:
        return {host: cut.offence for host, cut in self._latest_cut.items() if now < cut.until}

    def cut(self, host: int, offence: Offence, now: float) -> CutOff:
        for_s = _FIRST_CUT_FOR_BYTES_S if offence == "sending too much" else _FIRST_CUT_S
        earlier = self._latest_cut.get(host)
        if earlier and now < earlier.until + _FORGIVEN_AFTER_S:
            for_s = min(max(for_s, 2 * earlier.for_s), _LONGEST_CUT_S)
        self._latest_cut[host] = CutOff(offence, for_s, now + for_s)
        return self._latest_cut[host]
