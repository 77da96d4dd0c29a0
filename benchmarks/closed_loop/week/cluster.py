"""Plays the first days of the week on real hosts, a coordinator and an auditor, with gates back to back.

Envelopes come to the hosts in the directory, and the forecast in the auditor's outlooks. This process is only
the world outside: it runs the power flow on what the hosts' devices drew, posts the meter's reading, and
keeps the auditor's day-ahead prices. Run as a module, it is a coordinator whose gates wait for the meter.
"""

import contextlib
import pickle
import sys
from dataclasses import replace
from pathlib import Path

import numpy as np
from msgspec.structs import asdict

from benchmarks.closed_loop import cluster
from benchmarks.closed_loop.week.district import EARLIER_DAYS, District, day_ahead_at, wholesale_prices
from benchmarks.closed_loop.week.homes import LEFT_OUT, LIMITS, Homes
from hushgrid.fleet.names import peer_name
from hushgrid.ledger.location import LedgerConfig, open_reader
from hushgrid.ledger.notices import open_notices
from hushgrid.ledger.posts import Posts
from hushgrid.ledger.signer import Signer
from hushgrid.market.bids import Bids
from hushgrid.market.controls import Posted, Reading, Span
from hushgrid.market.dispatch import Schedule, dispatch
from hushgrid.market.outlook import DAY, FIRST_OUTLOOK, HOUR, SignedOutlook
from hushgrid.market.rewriting import under_terms
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.terms import HomeTerms
from hushgrid.market.timetable import Timetable
from hushgrid.market.units import Index
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.coordinator.config import CoordinatorConfig, GridConfig
from hushgrid.services.coordinator.service import serve
from hushgrid.services.host.config import HostConfig
from hushgrid.system.files import replace_file
from hushgrid.transport.config import load_config
from hushgrid_testbed.cluster.grid_meter import add_all
from hushgrid_testbed.cluster.ports import Ports
from hushgrid_testbed.cluster.provision import provision

HOSTS = 3
_RATING_KW = 1000.0  # some of a district's loads are businesses
_DISTRICT_FILE, _DAY_AHEAD_FILE, _METERED_FILE = "district.npz", "day-ahead.csv", "metered"
_INTERVAL_S = 300.0


class HostedHomes(Homes):
    """The `equipment` that each host's config names. A home is left out by bidding nonsense."""

    def __init__(self, config: HostConfig) -> None:
        district = District.load(config.keys.parent / _DISTRICT_FILE)
        super().__init__(district, np.arange(config.number, district.day.homes, HOSTS, dtype=np.int32))
        self._folder, self._signed_outlook = config.keys, FIRST_OUTLOOK
        self._draw = np.random.default_rng([self.day.seed, 13, config.number])
        (config.keys / cluster.READY_FILE).touch()

    def take_outlook(self, outlook: SignedOutlook, terms: HomeTerms) -> None:
        self._signed_outlook, self.terms = outlook, terms

    def signed_outlook(self) -> SignedOutlook:
        return self._signed_outlook

    def bids(self, interval: int, agents: Index) -> Bids:
        self._bids = bids = super().bids(interval % DAY, agents)
        is_out = self._draw.random(self.day.homes) < LEFT_OUT
        return replace(bids, price_lo=np.where(is_out[bids.agent], np.nan, bids.price_lo))

    def act(self, setpoints: Setpoints) -> None:
        """As in `hushgrid home`, one that sits out cuts what it holds to its own limits."""
        bids, interval = under_terms(self._bids, self.terms, self._agents[:0], LIMITS), setpoints.interval
        within = dispatch(bids, Schedule(interval, None, None), self._agents, setpoints, LIMITS, HOUR)
        super().act(replace(within, interval=interval % DAY))
        report = pickle.dumps((self.drawn_kw(), self.trace.worst))
        replace_file(self._folder / f"drawn-{interval}", report, durable=False)
        if self.next_interval == DAY:
            self.start_next_day()


def play_on_cluster(network, rules, days: int, folder: Path):
    """Returns the counted days as a `Week` without bills, and their records."""
    from benchmarks.closed_loop.week.play import Week, metered  # hosts import this module, and not SimBench

    intervals, district = (EARLIER_DAYS + days) * DAY, network.district()
    timetable, ledger = Timetable(period_s=None, intervals=intervals), LedgerConfig(path=folder / "ledger.db")
    grid, equipment = GridConfig(**asdict(rules.connection())), f"{__name__}:{HostedHomes.__name__}"
    coordinator = CoordinatorConfig(
        number=0, timetable=timetable, ledger=ledger, tuning=cluster.PATIENT, grid=grid
    )
    log = LedgerConfig(path=Path("data", "log.db"))
    auditor = AuditorConfig(number=0, timetable=timetable, log=log, day_ahead=folder / _DAY_AHEAD_FILE)
    hosts = [
        HostConfig(number=at, timetable=timetable, equipment=equipment, uses_outlook=True)
        for at in range(HOSTS)
    ]
    host_folders = [folder / peer_name(config.peer) for config in hosts]
    terms = rules.home_terms(network, Homes(district, np.arange(district.day.homes, dtype=np.int32)))
    lines, loadings, records, worst = [], [], [], {}
    with contextlib.ExitStack() as stack:
        ports = stack.enter_context(contextlib.closing(Ports()))
        nodes = [(f"127.0.0.1:{ports.reserve()}", config) for config in [*hosts, auditor, coordinator]]
        fleet = cluster.fleet_of(district.day, HOSTS, _RATING_KW)
        made = provision(folder, replace(fleet, terms=(terms,)), nodes)
        district.save(folder / _DISTRICT_FILE)
        running = [stack.enter_context(cluster.running(folder, config)) for config in [auditor, *hosts]]
        _wait_for([at / cluster.READY_FILE for at in host_folders], running)
        running.append(stack.enter_context(cluster.running(folder, coordinator, [__name__])))
        _wait_for([ledger.path], running)
        reader = stack.enter_context(contextlib.closing(open_reader(ledger)))
        notices = stack.enter_context(contextlib.closing(open_notices(ledger)))
        placed = load_config(made.config_path(coordinator.peer), CoordinatorConfig)
        posts = Posts(placed, notices, Signer.from_files(placed))
        for interval in range(intervals):
            _open_gate(folder, posts, network.seed, interval, lines[-1].metered_import_kw if lines else None)
            paths = [at / f"drawn-{interval}" for at in host_folders]
            _wait_for(paths, running)
            drawn_kw = {}
            for path in paths:
                own_kw, beyond = pickle.loads(path.read_bytes())
                path.unlink()
                drawn_kw = {name: kw + drawn_kw.get(name, 0.0) for name, kw in own_kw.items()}
                worst = {limit: max(each, worst.get(limit, 0.0)) for limit, each in beyond.items()}
            (record,) = reader.read(interval, 1)
            line, loading = metered(network, interval, drawn_kw, record.grid, record.price, record.import_kw)
            lines.append(line)
            loadings.append(loading)
            records.append(record)
    counted = slice(EARLIER_DAYS * DAY, None)
    return Week(lines[counted], np.max(loadings[counted], axis=0), np.empty(0), worst), records[counted]


def _wait_for(paths: list[Path], running: list) -> None:
    cluster.wait(lambda: all(path.exists() for path in paths), running, _INTERVAL_S)


def _open_gate(folder: Path, posts: Posts, seed: int, interval: int, metered_kw: float | None) -> None:
    if interval % HOUR == 0:
        rows = "".join(f"{first},{price}\n" for first, price in day_ahead_at(interval, seed).items())
        replace_file(folder / _DAY_AHEAD_FILE, f"interval,price (per MWh)\n{rows}".encode(), durable=False)
    reading = None if metered_kw is None else Reading(interval - 1, metered_kw)
    price = Span(interval, interval + 1, float(wholesale_prices(seed)[interval]))
    add_all(posts, Posted(reading=reading, wholesale=(price,)))
    replace_file(folder / _METERED_FILE, str(interval).encode(), durable=False)


def _coordinate(config_path: Path) -> None:
    metered = config_path.parents[1] / _METERED_FILE
    config = load_config(config_path, CoordinatorConfig)
    serve(config, may_close_gate=lambda interval: metered.exists() and int(metered.read_text()) >= interval)


if __name__ == "__main__":
    _coordinate(Path(sys.argv[1]))
