"""What a device asks of its disk and its equipment. `services.host` carries these out."""

from dataclasses import dataclass, field
from typing import NamedTuple

from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.names import Peer
from hushgrid.market.bids import Bids
from hushgrid.market.own_prices import OwnPrices
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.traits import Traits
from hushgrid.market.units import Index, Limits
from hushgrid.proof import Context, Member, Proved
from hushgrid.protocol.clocks import NO_DEADLINE, Deadline
from hushgrid.protocol.device.masking import Masking
from hushgrid.protocol.late_acts import Owed
from hushgrid.protocol.messages import Announce, Contradiction, Summon
from hushgrid.protocol.record import Record
from hushgrid.protocol.step import Job


class Recovered(NamedTuple):
    head: Record | None
    """The newest record that has been dealt with."""
    passes: list[Announce]
    """Those of the newest interval."""
    acted_through: int = -1
    """The newest interval that the journal has setpoints for. Their record may have been damaged since."""
    is_silent: bool = False
    """The journal may be an old copy, so the devices are told nothing yet."""


class FrozenBids(NamedTuple):
    sound: Bids
    unsound: Index
    """Agents that bid nonsense, and take no part."""
    outlook: bytes | None = None
    """The digest of the one that they came from. None at a host that is exempt."""
    terms: int = 0
    """The version of the fee and the envelopes that went into them."""
    checksum: int | None = None
    """Of `sound`, as it was read."""
    traits: Traits = Traits.NONE

    def is_damaged(self) -> bool:
        return self.checksum not in (None, self.sound.checksum())

    def came_from(self, announce: Announce, fleet: Fleet) -> bool:
        """`fleet` is that of the announcement's directory, to which the seals are bound."""
        same_terms = self.terms == fleet.terms_at(announce.interval).version
        return same_terms and self.outlook in (None, announce.outlook)


class Account(NamedTuple):
    """Of all the jobs so far."""

    followed: Index
    """The agents that moved to a fresh setpoint on the newest record."""
    contradiction: Contradiction | None
    """Why none did, if the record is at fault."""
    damaged: int
    """How many entries of the journal were set aside in the last day."""
    records: list[bytes]
    """As in a `Hello`."""
    told: Setpoints | None
    """What the devices were last told, if that was on a record."""
    owed: Owed
    acted_at: float
    """When the equipment last took setpoints, by the monotonic clock."""


# To save.


@dataclass(eq=False)
class CloseGate(Job[None]):
    """Freeze the bids, although no pass has been announced."""

    interval: int
    agents: Index
    read_by: Deadline
    confirmed: bool
    """The market has confirmed the clock that says so. Only then do they go on disk."""
    has_a_slow_disk: bool = False
    """Then they go on disk at once, with a note that serves every pass of the interval."""
    asked_at: float = 0.0


@dataclass(eq=False)
class ForgetBids(Job[None]):
    """The clock is another. Forget the bids that are not on disk, and unused ones for gates still to come."""

    first_to_come: int


@dataclass(eq=False)
class FreezeBids(Job[FrozenBids | None]):
    """An interval's bids never change once they have been asked for."""

    interval: int
    agents: Index
    read_by: Deadline = NO_DEADLINE
    """After that it gives the bids that were frozen already, or None."""


@dataclass(eq=False)
class NotePass(Job[bool]):
    """See that the frozen bids are on disk, with a note that stands for this pass. False if they can't be."""

    announce: Announce
    agents: Index
    fleet: Fleet
    """Of the announcement's directory, which may no longer be the newest."""


@dataclass(eq=False)
class SaveOwnPrices(Job[None]):
    prices: OwnPrices
    has_a_slow_disk: bool = False
    """Then they wait for the next save, which a sync of their own might hold up."""


# To do.


@dataclass(eq=False)
class TryTheDisk(Job[float]):
    """Gives the seconds that one sync takes, so that a slow disk is known before the host's first gate."""


@dataclass(eq=False)
class ProveBids(Job[list[Proved]]):
    context: Context
    members: list[Member]
    frozen: FrozenBids
    limits: Limits
    secret: bytes = field(repr=False)
    fresh: bytes = field(repr=False)


@dataclass(eq=False)
class CommitToMasks(Job[dict[int, bytes]]):
    """For an examination. It takes longer than a proof, and the host must go on answering."""

    masking: Masking


@dataclass(eq=False)
class FollowRecord(Job[None]):
    """Save a committed record, and work out its setpoints. If it is the newest, move the equipment."""

    record: Record
    newest: bool
    """The leader says that it is the ledger's head."""
    fresh_until: Deadline
    """When both its deadline and its period are over."""
    superseded: bool
    """A later interval is overdue already, or has had its setpoints, so the devices have moved on."""
    agents: Index
    down: Index
    """Agents that have crashed, and can't act."""

    @property
    def is_for_devices(self) -> bool:
        return self.newest and not self.superseded


@dataclass(eq=False)
class RecallCopy(Job[None]):
    """The cell has returned the host's copy of its setpoints, which may be newer than the journal."""

    setpoints: Setpoints


@dataclass(eq=False)
class ConfirmHead(Job[bool]):
    """The auditor has just said which record is the newest. True if that has ended its silence."""

    hash: str | None
    fresh_until: Deadline
    agents: Index


@dataclass(eq=False)
class EndFreshness(Job[None]):
    """The wall clock has jumped, so the devices hold what they have."""


@dataclass(eq=False)
class Hold(Job[None]):
    """No record came in time: the devices mark their last setpoint stale themselves."""

    interval: int
    """Negative before the first gate."""
    agents: Index
    started_in: int | None
    """The interval that was under way when the host started. None with no period."""


@dataclass(eq=False)
class MarkStale(Job[None]):
    """The host is stopping, so its devices hold what they have."""


@dataclass(eq=False)
class Retry(Job[bool]):
    """Offer again what the disk or the equipment refused. True if the equipment has now taken it."""


@dataclass(eq=False)
class ForeseeSteps(Job[dict[int, float]]):
    """Gives the setpoint to which the record of a shortage, or else a surplus, would move each generator."""

    leader: Peer
    interval: int
    is_short: bool


@dataclass(eq=False)
class GiveAccount(Job[Account]):
    """For an `Acted`, or with a summons for a `Hello`. Being a job, it waits for all that came before it."""

    leader: Peer
    next_interval: int
    summons: Summon | None = None
    is_for_the_copy: bool = False
    """It is only to send the copy of the setpoints, which was too large to go with the last."""
