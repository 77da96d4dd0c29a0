"""`hushgrid init`: create a deployment, with its enrolment authority, its auditor and its coordinators."""

import argparse
import math
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

import msgspec

from hushgrid.authority.chain import timetable_of
from hushgrid.authority.deployment import Deployment, creating
from hushgrid.authority.inventory import read_inventory
from hushgrid.authority.keys import shared_etcd_key_warning
from hushgrid.authority.machines import add_servers
from hushgrid.authority.register import Register
from hushgrid.authority.settings import Settings, place_of
from hushgrid.cli.enroll.currency import parse_currency
from hushgrid.cli.etcd_options import AUDITOR_ETCD, LEDGER_ETCD
from hushgrid.cli.first_machines import Centre, centre_of, lay_out
from hushgrid.cli.fleet_size import what_it_costs
from hushgrid.cli.ratings import add_rating_arguments
from hushgrid.cli.times import machines_calendar, parse_zone
from hushgrid.fleet.authority import CERTIFICATE_DAYS
from hushgrid.fleet.broker_servers import SERVER_CONFIG_FILE
from hushgrid.fleet.chain_listing import ChainListing
from hushgrid.fleet.directory import CELL_HOSTS
from hushgrid.fleet.fleet import PRIVATE_HOMES
from hushgrid.fleet.ledger_access import CLIENTS_FILES
from hushgrid.fleet.names import Peer
from hushgrid.ledger.location import LedgerConfig
from hushgrid.market.shaping import USUAL_RAMP_PRICE, USUAL_RAMP_SHARE
from hushgrid.market.units import MAX_AGENT_KW
from hushgrid.services.coordinator.config import NO_LIMIT_KW, GridConfig
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import CONFIG_FILE

_COORDINATOR = "127.0.0.1:7400"
_AUDITOR = "127.0.0.1:7300"
_BROKER = "127.0.0.1:7200"
_METER_RANGE = 20  # times the larger limit. A reading in watts is far beyond it
_GRID_FLAGS = {
    "limit_kw": "the most that may be imported (default: 1 GW, so in effect no limit)",
    "target_kw": "import above this costs the peak price more (default: the limit)",
    "export_limit_kw": "the most that may be exported (default: the limit)",
    "peak_price": "per MWh (default 400)",
    "export_spread": "export earns this much less than the wholesale price (default 5)",
    "wholesale_price": "per MWh, wherever none has been posted (default 100)",
    "ramp_kw": "the import's largest step between two intervals (default: 7%% of the limit; 0 for any)",
    "ramp_price": f"per MWh, for a larger step (default {USUAL_RAMP_PRICE:g})",
}
_NO_CONNECTION = (
    "say how the market meets the grid, since that sets its price: give --island if it has no connection, or "
    "the connection's terms, such as --limit-kw 20000 --wholesale-price 100. See docs/grid.md"
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("folder", type=Path, metavar="DIR")
    add("--inventory", type=Path, metavar="FILE", help="of the machines, in place of the servers' addresses")
    add("--coordinator", action="append", metavar="HOST:PORT", help=f"once for each (default {_COORDINATOR})")
    add("--price-floor", type=float, default=-1000.0, help="per MWh (default -1000)")
    add("--price-cap", type=float, default=17500.0, help="per MWh (default 17500)")
    add("--currency", type=parse_currency, metavar="CODE", help="of the prices that members see, such as EUR")
    add(
        "--zone",
        type=parse_zone,
        help="of events, terms and pay, such as Europe/Berlin (default: this machine's)",
    )
    add(
        "--min-homes",
        type=int,
        default=PRIVATE_HOMES,
        help="with fewer, an interval is refused (default %(default)s, which privacy needs)",
    )
    add("--min-share", type=float, default=0.75, help="likewise, as a share of all homes (default 0.75)")
    add_rating_arguments(parser, "each home that is enrolled with no other")
    add("--cell-hosts", type=int, default=CELL_HOSTS, help="smaller cells, for a trial (default %(default)s)")
    add("--period-s", type=float, default=300.0, help="from one gate closure to the next (default 300)")
    add("--deadline-s", type=float, help="from gate closure (default: four fifths of the period)")
    add("--first-gate-at", type=float, metavar="UNIX_S", help="default: the next whole period on the clock")
    add("--ledger", choices=("sqlite", "etcd"), default="sqlite")
    LEDGER_ETCD.add_to(parser)
    add("--auditor", action="append", metavar="HOST:PORT", help=f"once for each replica (default {_AUDITOR})")
    AUDITOR_ETCD.add_to(parser)
    links = parser.add_mutually_exclusive_group().add_argument
    links("--broker", action="append", metavar="HOST:PORT", help=f"twice, for a pair (default {_BROKER})")
    # Gains: 400,000 homes on large hosts cleared in about half the time that brokers took. Off because
    # a home's router lets nothing in. Turn it on if all hosts can reach each other, as large ones in a data
    # centre can. See journal/design/broker.md.
    links("--direct", action="store_true", help="no broker: every host listens at an address of its own")
    add = parser.add_argument_group("the grid connection (give its terms, or --island)").add_argument
    for name, meaning in _GRID_FLAGS.items():
        add(f"--{name.replace('_', '-')}", type=float, metavar="N", help=meaning)
    # Gains: a market with no grid terms or meter to set up (nothing to measure). Off because a shortage then
    # makes the interval stale. Turn it on if there is no grid connection. Its journal entry is the
    # connection's, journal/design/grid.md; docs/grid.md describes it.
    add("--island", action="store_true", help="there is none, so a shortage is refused")
    # Off by default: see `Terms.island` in market/connection.py, which it sets, and journal/design/grid.md.
    add("--shed-load", action="store_true", help="on an island, schedule a shortage as load to shed")


def main(arguments: argparse.Namespace) -> int:
    timetable = timetable_of(arguments.period_s, arguments.first_gate_at, arguments.deadline_s)
    rating_kw = arguments.rating_kw or math.inf
    inventory = read_inventory(arguments.inventory) if arguments.inventory else None
    centre = centre_of(inventory, arguments) if inventory else _centre(arguments)
    settings = Settings(timetable, centre.ledger, rating_kw, grid=_grid(arguments))
    calendar = arguments.zone or machines_calendar()
    min_homes = arguments.min_homes
    register = Register.create(
        arguments.price_floor,
        arguments.price_cap,
        min_homes,
        arguments.min_share,
        arguments.cell_hosts,
    )
    with creating(arguments.folder, register, settings) as deployment:
        register.servers.change_charter(chain=ChainListing(timetable, place_of(settings.etcd)))
        register.servers.change_charter(currency=arguments.currency or "", zone=calendar.zone)
        if centre.brokers:
            deployment.place_brokers([*centre.brokers])
        if centre.log:
            deployment.place_auditor_log(centre.log)
        nodes = [*map(deployment.add_auditor, centre.auditors)]
        nodes += map(deployment.add_coordinator, centre.coordinators)
        if settings.grid is None and not arguments.island:
            raise BadInput(_NO_CONNECTION)
        deployment.certify(dict.fromkeys(nodes), CERTIFICATE_DAYS)
        placed = add_servers(deployment, inventory) if inventory else None
    to_start = lay_out(deployment, placed) if placed else _starts(deployment, nodes)
    first_gate = datetime.fromtimestamp(settings.timetable.first_gate_at, UTC)
    print(f"Created {arguments.folder}. Its first gate closes at {first_gate:%Y-%m-%d %H:%M:%S} UTC.")
    print(f"Days and months go by {calendar.zone}. For another: hushgrid enroll {arguments.folder} zone ZONE")
    print(f"Keep {arguments.folder / 'authority'} backed up, and away from the operator and from every node.")
    print("The auditor must not run on a machine of the operator's. It serves gates from its first start on.")
    if settings.grid and not settings.grid.island:
        limit_kw, price = settings.grid.limit_kw, settings.grid.wholesale_price
        print(f"It may import {limit_kw:,.0f} kW, at {price:g} per MWh wherever no price has been posted.")
        print("Give it the meter's readings and the wholesale prices: see docs/grid.md.")
    print(*to_start, sep="\n")
    fuse = "" if arguments.rating_kw else " --fuse PHASESxAMPS"
    if not arguments.direct:
        print(f"Start:      hushgrid enroll {arguments.folder} serve")
        print(f"Add a home: hushgrid enroll {arguments.folder} invite{fuse}")
    address = "--address HOST:PORT " if arguments.direct else ""
    print(f"Add hosts:  hushgrid enroll {arguments.folder} host {address}--homes N{fuse}")
    print(f"Intervals are stale until the homes that take part number {min_homes:,} or more.")
    print(what_it_costs(min_homes, arguments.folder))
    return 0


def _centre(arguments: argparse.Namespace) -> Centre:
    return Centre(
        arguments.coordinator or [_COORDINATOR],
        arguments.auditor or [_AUDITOR],
        [] if arguments.direct else arguments.broker or [_BROKER],
        _ledger_etcd(arguments),
        AUDITOR_ETCD.read(arguments),
    )


def _starts(deployment: Deployment, nodes: list[Peer]) -> Iterator[str]:
    for role in deployment.settings.roles_with_etcd_keys:
        file = deployment.folder / CLIENTS_FILES[role]
        yield f"Copy {file} to the folder of each member of the {role}s' etcd, before it starts."
    if (log := deployment.settings.auditor_etcd) and log.cert_file:
        yield shared_etcd_key_warning("auditor")
    for number in deployment.register.servers.brokers_of(0) if deployment.has_brokers else ():
        yield f"Start:      hushgrid broker {deployment.folders.of_broker(number) / SERVER_CONFIG_FILE}"
    for peer in nodes:
        yield f"Start:      hushgrid {peer.role} {deployment.folders.of_node(peer) / CONFIG_FILE}"


def _grid(arguments: argparse.Namespace) -> GridConfig | None:
    given = {name: value for name in _GRID_FLAGS if (value := getattr(arguments, name)) is not None}
    if arguments.island and given:
        raise BadInput(f"an --island has no --{next(iter(given)).replace('_', '-')}")
    if arguments.island:
        return GridConfig(island=True) if arguments.shed_load else None
    if arguments.shed_load:
        raise BadInput("--shed-load is for an --island. A grid connection states any excess over its limit")
    if not given:
        return None
    limit_kw = given.get("limit_kw", NO_LIMIT_KW)
    usual = dict.fromkeys(("limit_kw", "target_kw", "export_limit_kw"), limit_kw)
    terms = usual | {"peak_price": 400.0, "export_spread": 5.0} | given
    size_kw = max(limit_kw, terms["export_limit_kw"])
    terms.setdefault("ramp_kw", round(USUAL_RAMP_SHARE * size_kw, 3))
    range_kw = min(_METER_RANGE * size_kw or MAX_AGENT_KW, MAX_AGENT_KW)
    try:
        return msgspec.convert(terms | {"meter_range_kw": range_kw}, GridConfig)
    except msgspec.ValidationError as error:
        raise BadInput(f"the grid connection: {error}") from error


def _ledger_etcd(arguments: argparse.Namespace) -> LedgerConfig | None:
    etcd = LEDGER_ETCD.read(arguments)
    if (etcd is not None) != (arguments.ledger == "etcd"):
        raise BadInput("--ledger etcd and the --etcd options go together")
    return etcd
