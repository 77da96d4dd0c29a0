"""What the authority writes into the directory for itself. No node reads it, and none of it is secret.

An authority that was restored from a backup learns from it what it has forgotten.
"""

from typing import NamedTuple

import msgspec

from hushgrid.authority.certificates import Issued

SERIAL_TYPE = ">u8"


class OtherKey(NamedTuple):
    """A certified key that signs no record and makes no seal. It serves only that node's links."""

    node: str
    public: bytes
    serial: int
    """Of its oldest certificate that stands."""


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


class CellNotes(msgspec.Struct, frozen=True, array_like=True):
    invitations: bytes
    """By host, as `SERIAL_TYPE`: the number of the one that it joined by, or zero."""
    next_keys: tuple[OtherKey, ...] = ()
    """Those that hosts are about to change to."""
    joined: tuple[Issued, ...] = ()
    """The certificates of the last homes to join, so that `recover` need not ask for them."""
