"""What a coordinator can say about the cluster. Nothing here comes from an uncommitted total."""

import msgspec

from hushgrid.protocol.messages import Allowance, HostHealth, PriceChecks, Releases


class AuditorHealth(msgspec.Struct, frozen=True):
    replicas: list[bool] = []
    """Whether each is connected to this coordinator."""
    problem: str | None = None
    """Why intervals can't be opened."""


class CellHealth(msgspec.Struct, frozen=True):
    cell: int
    concentrator: int | None
    """None if the leader runs it, or nobody does."""
    hosts: int
    up: int
    slow: int
    """Of those hosts. The rest are gone."""
    releases: Releases = msgspec.field(default_factory=Releases)


class Health(msgspec.Struct, frozen=True):
    coordinator: int
    leading: bool
    phase: str
    """It is "following", or one of `phases.LeaderPhase` in lower case."""
    problem: str | None
    """What keeps this coordinator from working, and what to do about it."""
    next_interval: int
    hosts: list[HostHealth]
    """All of cell 0, and a few of each other cell that are in trouble."""
    clearing_s: dict[int, float]
    """For recent intervals that this coordinator led: from gate closure until the last host had acted."""
    guilty: list[int] = []
    """Some of the agents that spoiled a total in the latest interval."""
    idle_generators: list[int] = []
    """In the newest record's schedule, but have not said that they acted on it."""
    price_checks: PriceChecks = msgspec.field(default_factory=PriceChecks)
    auditor: AuditorHealth = msgspec.field(default_factory=AuditorHealth)
    cells: list[CellHealth] = []
    """Only a leader knows."""
    concentrators: dict[int, bool] = {}
    """By number, whether each is connected to this coordinator."""
    false_total: str | None = None
    """Names the servers that have lately given this leader one."""
    is_superseded: bool = False
    """The auditor serves another leader, whose records may go to another store."""
    has_an_unproved_head: bool = False
    """It waits, since neither the auditor nor enough hosts bear out the ledger's newest record."""
    new_homes: int = 0
    """So many have yet to run, by the auditor's word."""
    low_share: Allowance | None = None
    """Likewise. It is None if the share can't fall by itself."""
    day_ahead: str = ""
    """Only a leader knows: see `Countersignature`."""


def added_up(cells: list[PriceChecks]) -> PriceChecks:
    newest = max((each.interval for each in cells if each.interval is not None), default=None)
    counted = [each for each in cells if each.interval == newest]
    return PriceChecks(
        interval=newest,
        agreeing=sum(each.agreeing for each in counted),
        unknown=sum(each.unknown for each in counted),
        holding={host: why for each in cells for host, why in each.holding.items()},
    )
