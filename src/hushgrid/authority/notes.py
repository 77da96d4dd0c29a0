"""What the authority writes into the directory for itself. No node reads it, and what is secret is encrypted.

An authority that was restored from a backup learns from it what it has forgotten.
"""

from typing import NamedTuple

import msgspec

from hushgrid.authority.certificates import Issued
from hushgrid.market.timetable import Timetable
from hushgrid.system.calendar import Month

SERIAL_TYPE = ">u8"


class OtherKey(NamedTuple):
    """A certified key that signs no record and makes no seal. It serves only that node's links."""

    node: str
    public: bytes
    serial: int
    """Of its oldest certificate that stands."""


class EndedChain(msgspec.Struct, frozen=True, array_like=True):
    number: int
    timetable: Timetable | None
    """It is None if an earlier release ended the chain."""
    last_interval: int
    is_stated: bool
    """Whether the board has said that this is its last record. If not, it is the last gate that it had."""
    zone: str = "UTC"
    """Its last events went by this zone's hours."""
    had_events_at_any_gate: bool = False
    """If 0.3.1 ended it, its events all started on the hour."""


class AccountsChange(msgspec.Struct, frozen=True, array_like=True):
    """What one command did to the members' accounts."""

    number: int
    """They count from 1."""
    made_at: float
    encrypted: bytes
    """It is empty if the change was too large."""


class Hold(msgspec.Struct, frozen=True, array_like=True):
    """A change that the enrolment service must not pass on before the board has taken other steps."""

    version: int
    revoked_auditor_keys: int
    """So many were revoked in the last directory that was free to go to the nodes."""


class IndexNotes(msgspec.Struct, frozen=True, array_like=True):
    cell_hosts: int
    """How many hosts a new cell gets."""
    cell_sizes: tuple[int, ...] = (0,)
    """By cell: how many of its hosts have an active agent."""
    auditor_salt: bytes = b""
    """The auditor's newest key is derived with it. It is drawn by lot, so no key is ever issued twice."""
    other_keys: tuple[OtherKey, ...] = ()
    """Of replicas and concentrators."""
    waiting_pairs: tuple[int, ...] = ()
    """Pairs of brokers that get no cell until the enrolment service has reached them."""
    ended_chains: tuple[EndedChain, ...] = ()
    accounts_changes: tuple[AccountsChange, ...] = ()
    """The newest ones, oldest first."""
    last_hold: Hold | None = None
    """Only the register knows whether it has ended."""
    early_terms: tuple[tuple[int, float], ...] = ()
    """The version and the start of any terms that begin before the first gate, where no interval shows it."""
    settled_months: dict[str, Month] = {}
    """Those from before the last change of zone, whose ends the present zone does not give."""
    keys_in_order: dict[str, tuple[bytes, ...]] = {}
    """By coordinator and replica. An empty one holds the place of a key that a restore may have lost."""
    workers: tuple[tuple[str, ...], ...] = ()
    """By replica: the addresses that the last inventory gave its workers."""


class CellNotes(msgspec.Struct, frozen=True, array_like=True):
    invitations: bytes
    """By host, as `SERIAL_TYPE`: the number of the one that its newest box joined by, or zero."""
    next_keys: tuple[OtherKey, ...] = ()
    """Those that hosts are about to change to."""
    joined: tuple[Issued, ...] = ()
    """The certificates of the last homes to join, so that `recover` need not ask for them."""
    joined_by: bytes = b""
    joined_as: bytes = b""
    """By host: the invitation that enrolled it, and the agent that this gave. `Members` packs them."""
    dates: tuple[bytes, ...] = ()
    """By agent: when it was enrolled, and when it was retired. `Members` packs these too."""
