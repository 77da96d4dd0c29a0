"""The seam between a node's logic and everything outside it.

A host or a coordinator is a `Node`: a state machine (see `step`) and its driver, on one thread, which acts
through a `World`. A real process supplies one world and the simulator another.
"""

from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Future
from typing import Protocol, TypeVar

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.protocol.messages import Message
from hushgrid.protocol.route import Route
from hushgrid.protocol.step import Senses

T = TypeVar("T")


class World(Senses, Protocol):
    def send(self, peers: Iterable[Peer], message: Message) -> None:
        """Encode once and send to each, without blocking. May be lost. A host may send to itself."""

    def prepare(self, peers: Iterable[Peer], callers: Iterable[Peer]) -> None:
        """A hint: keep links open with the hosts that this one sends to, and hears from, ready for a pass."""

    def serve(self, cells: Iterable[int], is_calm: bool = False, idle_until: float = 0.0) -> None:
        """Have the hosts of these cells link up with this node, and let any others go.

        While it `is_calm`, there is time to change brokers before the next gate. Nothing will be asked of
        the hosts before `idle_until`, by `now`.
        """

    def route_to(self, cell: int) -> Route:
        """Returns what is known of the way to the hosts of a cell that this node serves."""

    def submit(self, work: Callable[[], T]) -> Future[T]:
        """Run blocking work off the node's thread, one piece at a time, in order. Polls the node after."""


class Node(Protocol):
    def receive(self, peer: Peer, message: Message) -> None:
        """An authenticated, well-formed message. Raises `Rejected` if it makes no sense."""

    def connected(self, peer: Peer) -> None:
        """A link with a node of another role came up. Links between hosts are not reported."""

    def disconnected(self, peer: Peer) -> None: ...

    def poll(self) -> float:
        """Do one bounded piece of work, and return the seconds until the next is due (0 for at once).

        Also called after every batch of messages, links and finished work.
        """


class Verifier(Protocol):
    """The keys that a directory lists for coordinators and the auditor."""

    def verify_auditor(self, interval: int, data: bytes, signature: bytes) -> bool:
        """Whether a key of the auditor signed it, and the directory lets that key sign that interval."""

    def verify(self, coordinator: int, interval: int, data: bytes, signature: bytes) -> bool:
        """Whether a key of that coordinator signed it for this chain.

        For `NO_INTERVAL` that is any key that it has had, and for `END_OF_TIME` only its newest.
        """


class Membership(Verifier, Protocol):
    """This node's key, and the newest directory that the enrolment authority has signed."""

    @property
    def fleet(self) -> Fleet: ...

    @property
    def auditors(self) -> int:
        """How many replicas the directory lists."""

    @property
    def concentrators(self) -> Sequence[int]:
        """The numbers of those that are in service."""

    @property
    def revoked_keys(self) -> frozenset[bytes]:
        """Those with which coordinators once signed records."""

    @property
    def signed(self) -> bytes:
        """What tells another node of the directory. A server fetches any parts that it then lacks."""

    def signed_for(self, cell: int, held_version: int = -1) -> bytes:
        """Returns what a host of one cell lacks, if it holds that version."""

    def adopt(self, signed: bytes) -> None:
        """Switch to this directory if it is newer, and keep it. Raises `Rejected` if it is not genuine."""

    @property
    def unlisted_caller(self) -> int | None:
        """A host that has called, and was enrolled after this directory."""

    @property
    def unlisted_holds_records(self) -> bool:
        """Such a host has said that it holds records, so the market has run on a later directory."""

    holds_records: bool
    """A host sets this, and says it to the coordinators that it calls."""
    was_counted: bool
    """A host sets this once a fresh record counts its own bid, which shows that the servers list its key."""

    @property
    def key_problem(self) -> str | None:
        """Why hosts would not accept this coordinator or its signature, and what to do about it."""

    @property
    def certificate(self) -> bytes:
        """What lets others verify a host's signature."""

    def verify_host(
        self, host: int, certificate: bytes, data: bytes, signature: bytes, must_stand: bool = True
    ) -> bool:
        """Whether the authority issued that certificate to that host, and its key signed.

        A certificate stands until it expires or is revoked.
        """

    @property
    def seal_key(self) -> bytes | None:
        """What this host shares with the auditor. None if the directory lists no key that the host holds."""

    @property
    def seal_key_since(self) -> int:
        """The first version of the directory under which the seal key is what it is now."""

    @property
    def proof_secret(self) -> bytes:
        """The private exchange key with which this host proves. It is listed whenever `seal_key` is set."""

    def exchange_key_of(self, host_number: int) -> bytes:
        """Returns a host's public exchange key, or `NO_KEY`. Only a server's directory has these whole."""

    def daily_secrets(self, now: float) -> list[bytes]:
        """Returns today's and yesterday's, or none. Nothing that the node has gives an earlier one."""

    def sign(self, data: bytes) -> bytes:
        """A coordinator signs with the key that the directory lists, and a host with its certificate's."""
