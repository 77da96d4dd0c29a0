"""What a coordinator can say about the cluster. Nothing here comes from an uncommitted total."""

from typing import Literal

import msgspec

from hushgrid.protocol.messages import Contradiction
from hushgrid.protocol.phases import LeaderPhase

Complaint = Literal[
    "disconnected",
    "silent",
    "overdue",
    "kept_waiting",
    "slow_to_send",
    "bids_or_disk_hang",
    "isolated",
    "refused",
    "missed_the_gate",
    "gate_not_closed",
    "second_token",
    "no_seal_key",
    "nonsense",
    "spoiled_the_total",
    "disputed_a_sum",
]
"""Why a host, or some of its agents, lost their place in an interval."""
KEEPS_OTHERS_WAITING: tuple[Complaint, ...] = ("overdue", "slow_to_send", "bids_or_disk_hang")
TOO_SLOW: tuple[Complaint, ...] = (
    "silent",
    "overdue",
    "kept_waiting",
    "slow_to_send",
    "bids_or_disk_hang",
    "isolated",
)

ShownPhase = Literal["following", "recovering", "waiting", "clearing", "committing", "delivering"]
SHOWN_AS: dict[LeaderPhase, ShownPhase] = {
    LeaderPhase.READING_HEAD: "recovering",
    LeaderPhase.SUMMONING: "recovering",
    LeaderPhase.HEALING: "recovering",
    LeaderPhase.AWAITING_GATE: "waiting",
    LeaderPhase.AWAITING_HOSTS: "waiting",
    LeaderPhase.CLEARING: "clearing",
    LeaderPhase.DOUBTING: "clearing",
    LeaderPhase.COMMITTING: "committing",
    LeaderPhase.DELIVERING: "delivering",
}


class HostHealth(msgspec.Struct, frozen=True):
    host: int
    agents: int
    state: Literal["up", "slow", "gone"]
    """Slow: connected, but dropped from the latest interval. Gone: not connected."""
    complaint: Complaint | None = None
    """From the latest interval."""
    damaged: int = 0
    """Files of its journal that it has set aside in the last day."""


class PriceChecks(msgspec.Struct, frozen=True):
    """What the devices made of a recent record. The counts are of participants."""

    interval: int | None = None
    agreeing: int = 0
    differing: int = 0
    unknown: int = 0
    holding: dict[int, Contradiction] = {}
    """Hosts whose devices hold because the record contradicts itself, and how it does."""


class AuditorHealth(msgspec.Struct, frozen=True):
    replicas: list[bool] = []
    """Whether each is connected to this coordinator."""
    problem: str | None = None
    """Why intervals can't be opened."""


class Health(msgspec.Struct, frozen=True):
    coordinator: int
    leading: bool
    phase: ShownPhase
    problem: str | None
    """What keeps this coordinator from working, and what to do about it."""
    next_interval: int
    hosts: list[HostHealth]
    clearing_s: dict[int, float]
    """For recent intervals that this coordinator led: from gate closure until the last host had acted."""
    guilty: list[int] = []
    """Some of the agents that spoiled a total in the latest interval."""
    idle_generators: list[int] = []
    """In the newest record's schedule, but have not said that they acted on it."""
    price_checks: PriceChecks = msgspec.field(default_factory=PriceChecks)
    auditor: AuditorHealth = msgspec.field(default_factory=AuditorHealth)
