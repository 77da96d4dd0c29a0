"""What a coordinator can say about the cluster. Nothing here comes from an uncommitted total."""

from typing import Literal

import msgspec


class HostHealth(msgspec.Struct, frozen=True):
    host: int
    agents: int
    state: Literal["up", "slow", "gone"]
    """Slow: connected, but dropped from the latest interval for its silence. Gone: not connected."""


class Health(msgspec.Struct, frozen=True):
    coordinator: int
    leading: bool
    phase: Literal["following", "recovering", "waiting", "clearing", "committing", "delivering"]
    problem: str | None
    """What keeps this coordinator from working, and what to do about it."""
    next_interval: int
    hosts: list[HostHealth]
    clearing_s: dict[int, float]
    """For recent intervals that this coordinator led: from gate closure until the last host had acted."""
