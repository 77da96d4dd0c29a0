"""One home's agent, or one generator's: a host of one agent whose equipment is real."""

import contextlib
from collections.abc import Callable, Iterator

import msgspec

from hushgrid.devices.adapters.adapters import Adapters
from hushgrid.devices.household import Household
from hushgrid.devices.models.prices import REMEMBERED, PriceMemory
from hushgrid.market.bids import Bids
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.units import Index
from hushgrid.protocol.world import Membership, Node, World
from hushgrid.services.home.config import HomeConfig
from hushgrid.services.home.status import STATUS_FILE, HomeStatus, describe, rating_problem
from hushgrid.services.home.traffic import CountingWorld
from hushgrid.services.host.host import Host
from hushgrid.services.host.journal import FileJournal
from hushgrid.services.host.journal_entry import Damaged
from hushgrid.services.host.service import serve
from hushgrid.system.errors import BadInput
from hushgrid.system.files import replace_file

_USUAL_PERIOD_S = 300.0


def run_home(config: HomeConfig, show: Callable[[str], None]) -> bool:
    """Until SIGTERM or SIGINT, which hand the devices back. Returns whether it stopped in good order."""
    homes: list[_Home] = []

    def build(world: World, membership: Membership) -> Node:
        host = config.host
        if (agents := len(membership.fleet.agents_of(host.number))) > 1:
            raise BadInput(f"{config.source}: `host` carries {agents} agents; enrol a host with just one")
        journal = FileJournal(host.data_dir / "journal", host.keep_intervals)
        home = _Home(config, CountingWorld(world, host.peer), membership, journal, show)
        node = Host(home.world, host.number, membership, host.timetable, journal, home, host.expire_after)
        for setpoints in _newest_setpoints(journal, 1):
            home.resume(setpoints)
        home.adapters.start()
        homes.append(home)
        return node

    try:
        serve(config.host, build)
    finally:
        for home in homes:
            home.close()
    return not any(home.adapters.failed for home in homes)


class _Home:
    """The household as `Equipment`, with an account of it kept for its owner."""

    def __init__(
        self,
        config: HomeConfig,
        world: CountingWorld,
        membership: Membership,
        journal: FileJournal,
        show: Callable[[str], None],
    ) -> None:
        ports = {device.name: device.port for device in config.devices}
        self.world = world
        self.adapters = Adapters(config.mqtt, config.ocpp, config.devices, self._tick)
        self._household = Household(
            ports, config.host.timetable.period_s or _USUAL_PERIOD_S, _remembered_prices(journal)
        )
        self._timetable = config.host.timetable
        self._has_bid = False
        self._status_path, self._show = config.host.data_dir / STATUS_FILE, show
        self._membership = membership
        self._bid_problem: str | None = None
        self._saved = b""
        self._shown_interval: int | None = None

    def bids(self, interval: int, agents: Index) -> Bids:
        self.adapters.catch_up()
        bids = self._household.bids(interval, agents)
        self._has_bid = True
        problems = self._household.bid_problem, rating_problem(bids, self._membership.fleet.rating_kw)
        self._bid_problem = "; and ".join(filter(None, problems)) or None
        return bids

    def act(self, setpoints: Setpoints) -> None:
        self.world.close_interval()
        self.adapters.catch_up()
        self._household.act(setpoints, self._left_s(setpoints.interval))
        if not self._has_bid:  # it bid in an earlier life, and its devices may not have reported yet
            self.resume(setpoints)

    def resume(self, setpoints: Setpoints) -> None:
        """After a restart, if their interval is not over."""
        if (left_s := self._left_s(setpoints.interval)) is not None:
            self._household.resume(setpoints, left_s)

    def close(self) -> None:
        self._household.release()
        self.adapters.close()

    def _left_s(self, interval: int) -> float | None:
        """None unless our clock, which may be wrong, says that this interval is under way."""
        wall_s = self.world.wall()
        ends_at = self._timetable.gate_at(interval + 1)
        if ends_at is None or self._timetable.interval_at(wall_s) != interval:
            return None
        return ends_at - wall_s

    def _tick(self) -> bytes:
        self._household.tick()
        status = HomeStatus(
            self._household.status(), self.world.traffic, self.adapters.broker_problem, self._bid_problem
        )
        encoded = msgspec.json.encode(status)
        with contextlib.suppress(OSError):  # a full disk or a closed terminal must not stop the devices
            if encoded != self._saved:
                replace_file(self._status_path, encoded, durable=False, private=True)
                self._saved = encoded
            if status.household.interval != self._shown_interval:
                self._shown_interval = status.household.interval
                self._show(describe(status))
        return encoded


def _remembered_prices(journal: FileJournal) -> PriceMemory:
    prices = PriceMemory()
    for setpoints in _newest_setpoints(journal, REMEMBERED):
        prices.note(setpoints)
    return prices


def _newest_setpoints(journal: FileJournal, count: int) -> Iterator[Setpoints]:
    for interval in journal.intervals("setpoints")[-count:]:
        with contextlib.suppress(Damaged):  # the host sets it aside if it matters
            if saved := journal.load("setpoints", interval):
                yield Setpoints.from_bytes(saved)
