"""`hushgrid init`: create a deployment, with its enrolment authority, its auditor and its coordinators."""

import argparse
import math
import time
from datetime import UTC, datetime
from pathlib import Path

from hushgrid.cli.deployment import HOME_RATING_KW, Settings, creating, parse_rating
from hushgrid.cli.etcd_options import AUDITOR_ETCD, LEDGER_ETCD
from hushgrid.fleet.authority import CERTIFICATE_DAYS
from hushgrid.fleet.broker_servers import SERVER_CONFIG_FILE
from hushgrid.fleet.register import Register
from hushgrid.ledger.location import LedgerConfig
from hushgrid.market.timetable import Timetable, check_timetable
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import CONFIG_FILE

_COORDINATOR = "127.0.0.1:7400"
_AUDITOR = "127.0.0.1:7300"
_BROKER = "127.0.0.1:7200"
_DEADLINE_SHARE = 0.8


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("folder", type=Path, metavar="DIR")
    add("--coordinator", action="append", metavar="HOST:PORT", help=f"once for each (default {_COORDINATOR})")
    add("--price-floor", type=float, default=-1000.0, help="per MWh (default -1000)")
    add("--price-cap", type=float, default=17500.0, help="per MWh (default 17500)")
    add("--min-homes", type=int, default=100, help="with fewer, an interval is refused (default 100)")
    add("--min-share", type=float, default=0.5, help="likewise, as a share of all homes (default 0.5)")
    add("--rating-kw", type=parse_rating, default=HOME_RATING_KW, help="a new home's (default %(default)g)")
    add("--period-s", type=float, default=300.0, help="from one gate closure to the next (default 300)")
    add("--deadline-s", type=float, help="from gate closure (default: four fifths of the period)")
    add("--first-gate-at", type=float, metavar="UNIX_S", help="default: the next whole period on the clock")
    add("--ledger", choices=("sqlite", "etcd"), default="sqlite")
    LEDGER_ETCD.add_to(parser)
    add("--auditor", action="append", metavar="HOST:PORT", help=f"once for each replica (default {_AUDITOR})")
    AUDITOR_ETCD.add_to(parser)
    links = parser.add_mutually_exclusive_group().add_argument
    links("--broker", action="append", metavar="HOST:PORT", help=f"once for each server (default {_BROKER})")
    links("--direct", action="store_true", help="no broker: every host listens at an address of its own")


def main(arguments: argparse.Namespace) -> int:
    settings = Settings(_timetable(arguments), _ledger_etcd(arguments), arguments.rating_kw)
    register = Register.create(
        arguments.price_floor, arguments.price_cap, arguments.min_homes, arguments.min_share
    )
    with creating(arguments.folder, register, settings) as deployment:
        if not arguments.direct:
            deployment.place_brokers(arguments.broker or [_BROKER])
        if etcd := AUDITOR_ETCD.read(arguments):
            deployment.place_auditor_log(etcd)
        nodes = [deployment.add_auditor(address) for address in arguments.auditor or [_AUDITOR]]
        nodes += [deployment.add_coordinator(address) for address in arguments.coordinator or [_COORDINATOR]]
        for peer in nodes:
            deployment.certify(peer, None, CERTIFICATE_DAYS)
    first_gate = datetime.fromtimestamp(settings.timetable.first_gate_at, UTC)
    print(f"Created {arguments.folder}. Its first gate closes at {first_gate:%Y-%m-%d %H:%M:%S} UTC.")
    print(f"Keep {arguments.folder / 'authority'} backed up, and away from the operator and from every node.")
    print("The auditor must not run on a machine of the operator's. It serves gates from its first start on.")
    address = "--address HOST:PORT " if arguments.direct else ""
    print(f"Add hosts:  hushgrid enroll {arguments.folder} host {address}--homes N")
    for number in range(len(deployment.settings.brokers)):
        print(f"Start:      hushgrid broker {deployment.broker_folder(number) / SERVER_CONFIG_FILE}")
    for peer in nodes:
        print(f"Start:      hushgrid {peer.role} {deployment.node_folder(peer) / CONFIG_FILE}")
    return 0


def _timetable(arguments: argparse.Namespace) -> Timetable:
    period_s, deadline_s, first_gate_at = arguments.period_s, arguments.deadline_s, arguments.first_gate_at
    if not 1 <= period_s <= 86_400:
        raise BadInput(f"--period-s must be from 1 to 86400, not {period_s:g}")
    if deadline_s is None:
        deadline_s = _DEADLINE_SHARE * period_s
    if not 0 < deadline_s <= period_s:
        raise BadInput(f"--deadline-s must be above 0 and at most the period, not {deadline_s:g}")
    if first_gate_at is None:
        first_gate_at = math.ceil(time.time() / period_s) * period_s
    timetable = Timetable(period_s, first_gate_at, deadline_s)
    try:
        check_timetable(timetable)
    except ValueError as error:
        raise BadInput(str(error)) from error
    return timetable


def _ledger_etcd(arguments: argparse.Namespace) -> LedgerConfig | None:
    etcd = LEDGER_ETCD.read(arguments)
    if (etcd is not None) != (arguments.ledger == "etcd"):
        raise BadInput("--ledger etcd and the --etcd options go together")
    return etcd
