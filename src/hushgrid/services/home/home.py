"""One home's agent, or one generator's: a host of one agent whose equipment is real."""

import contextlib
from collections.abc import Callable, Iterator

import msgspec

from hushgrid.devices.adapters.adapters import Adapters
from hushgrid.devices.household import Household
from hushgrid.devices.models.prices import REMEMBERED, PriceMemory
from hushgrid.market.bids import Bids
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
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
        home = _Home(config, CountingWorld(world, host.peer), membership, _remembered_prices(journal), show)
        node = Host(home.world, host.number, membership, host.timetable, journal, home, host.expire_after)
        home.resume(journal, host.timetable)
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
        prices: PriceMemory,
        show: Callable[[str], None],
    ) -> None:
        ports = {device.name: device.port for device in config.devices}
        self.world = world
        self.adapters = Adapters(config.mqtt, config.ocpp, config.devices, self._tick)
        self._household = Household(ports, config.host.timetable.period_s or _USUAL_PERIOD_S, prices)
        self._status_path, self._show = config.host.data_dir / STATUS_FILE, show
        self._membership = membership
        self._bid_problem: str | None = None
        self._saved = b""
        self._shown_interval: int | None = None

    def bids(self, interval: int, agents: Index) -> Bids:
        bids = self._household.bids(interval, agents)
        self._bid_problem = rating_problem(bids, self._membership.fleet.rating_kw)
        return bids

    def act(self, setpoints: Setpoints) -> None:
        self.world.close_interval()
        self._household.act(setpoints)

    def resume(self, journal: FileJournal, timetable: Timetable) -> None:
        """If it was restarted within the interval that its newest setpoints are for."""
        for setpoints in _newest_setpoints(journal, 1):
            began_at, ends_at = (timetable.gate_at(setpoints.interval + step) for step in (0, 1))
            if began_at is not None and ends_at is not None and began_at <= self.world.wall() < ends_at:
                self._household.resume(setpoints, ends_at - self.world.wall())

    def close(self) -> None:
        self._household.release()
        self.adapters.close()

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
