"""The shapes in which the API gives the cluster's health. None holds a home's bid or setpoint."""

from typing import Literal, Self

from hushgrid.console.problems.problem import Problem, without_names_of_homes
from hushgrid.console.views import Summary, View


class Hosts(View):
    """Host numbers, by how they look from this coordinator. Behind a broker, a follower's view may lag.

    With several cells, the lists have all of cell 0, and on the leader a few troubled hosts of each other.
    For a viewer they are empty, since a host may be one home.
    """

    counts: dict[Literal["up", "slow", "gone"], int]
    """Of every cell on the leader. A follower counts cell 0 alone, and none as slow."""
    up: list[int]
    slow: list[int] | None
    """Null on a follower: only the leader can tell a slow host from one that is up."""
    gone: list[int]
    agents_missing: int | None
    """On the hosts that are slow or gone. Null if the lists do not have them all."""


class Releases(View):
    """How many connected hosts run each release, by their own word."""

    hosts: dict[str, int]
    """By release. Beyond the eight commonest, they count as "other"."""
    speakers: dict[int, int]
    """By the protocol of a pass. A host may speak several."""
    sitting_out: int
    """They don't speak their cell's protocol, or the server that runs the cell doesn't."""
    cells: dict[int, list[int]]
    """By protocol: the cells that speak it."""
    ready: dict[int, list[int]]
    """By protocol: the other cells whose server and 99% of whose connected hosts could speak it."""


class Cell(View):
    """How many of a cell's hosts are in each state, and what serves them."""

    cell: int
    concentrator: int | None
    """Null if the leader runs it, or nobody does."""
    site: str | None = None
    """Where that concentrator is, if there are several sites."""
    pair: int
    """Of brokers."""
    up: int
    slow: int
    gone: int
    protocol: int | None = None
    """Of its next pass. Null while the cell is unheard."""
    releases: Releases | None = None


class MissingHost(View):
    """A host that the newest fresh record leaves out, or that this coordinator finds in trouble."""

    host: int
    agents_left_out: int
    why: str | None
    """Null unless this coordinator knows."""


class Concentrators(View):
    """Their numbers, by whether this coordinator is connected to them."""

    up: list[int]
    gone: list[int]


class AuditorReplicas(View):
    """Replica numbers, by whether this coordinator is connected to them."""

    up: list[int]
    gone: list[int]


class Brokers(View):
    """Addresses, by how they look from this coordinator. With direct links there are none."""

    up: list[str]
    down: list[str]
    cut_off: list[str]
    """They take connections, but nothing from the leader comes through them."""
    pairs: list[list[str]]
    """As the directory lists them."""


class DeviceChecks(View):
    """How many participants found a record's totals from their own ratio, and how many could not tell."""

    interval: int
    agreeing: int
    unknown: int


class CoordinatorState(View):
    number: int
    leading: bool
    phase: str
    hosts: Hosts
    auditor: AuditorReplicas
    brokers: Brokers
    concentrators: Concentrators
    cells: list[Cell]
    """Only on the leader of a fleet of several."""
    dropped: dict[str, int]
    """Messages dropped since the coordinator started, by reason."""
    cut_off: dict[int, str]
    """Hosts that this coordinator refuses for now, and what for."""
    device_checks: DeviceChecks | None
    """Of the newest record, or the one before. Only the leader hears them."""
    releases: Releases | None = None
    """Of all cells. Only the leader knows."""


class Standing(View):
    """Whether the schedule that is in force now is a fresh one."""

    state: Literal["fresh", "late", "stale", "doubtful", "empty"]
    """It is late while an interval is slow to get its price, and empty before the first record."""
    interval: int | None
    reason: str | None = None
    """Why it is stale."""


class ClusterHealth(View):
    at: float
    problems: list[Problem]
    """The gravest first."""
    newest: Summary | None
    coordinator: CoordinatorState | None
    """Null while it does not report."""
    period_s: float | None
    deadline_s: float
    finished: bool
    """The timetable has a last interval, and it is committed."""
    currency: str | None = None
    """Of all prices, if the board has named one."""
    zone: str = "UTC"
    """The board's, by which days go."""
    standing: Standing | None = None
    timed_interval: int | None = None
    """The newest that has all of its times, in /api/times."""

    def for_a_viewer(self) -> Self:
        """With counts, but nothing that tells which home is away."""
        state = self.coordinator
        if state:
            lists: dict[str, list[int] | None] = {
                "up": [],
                "gone": [],
                "slow": None if state.hosts.slow is None else [],
            }
            state = state.model_copy(update={"hosts": state.hosts.model_copy(update=lists), "cut_off": {}})
        problems = [without_names_of_homes(problem) for problem in self.problems]
        return self.model_copy(update={"coordinator": state, "problems": problems})
