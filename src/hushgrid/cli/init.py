"""`hushgrid init`: create a deployment, with its enrolment authority and its coordinators."""

import argparse
import math
import time
from datetime import UTC, datetime
from pathlib import Path

from hushgrid.cli.deployment import HOME_RATING_KW, Settings, creating, parse_rating
from hushgrid.fleet.authority import CERTIFICATE_DAYS
from hushgrid.fleet.register import Register
from hushgrid.ledger.location import LedgerConfig
from hushgrid.market.timetable import Timetable, check_timetable
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import CONFIG_FILE

_ADDRESS = "127.0.0.1:7400"
_DEADLINE_SHARE = 0.8


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("folder", type=Path, metavar="DIR")
    add("--coordinator", action="append", metavar="HOST:PORT", help=f"once for each (default {_ADDRESS})")
    add("--price-floor", type=float, default=-1000.0, help="per MWh (default -1000)")
    add("--price-cap", type=float, default=17500.0, help="per MWh (default 17500)")
    add("--min-homes", type=int, default=100, help="with fewer, an interval is refused (default 100)")
    add("--min-share", type=float, default=0.5, help="likewise, as a share of all homes (default 0.5)")
    add("--rating-kw", type=parse_rating, default=HOME_RATING_KW, help="a new home's (default %(default)g)")
    add("--period-s", type=float, default=300.0, help="from one gate closure to the next (default 300)")
    add("--deadline-s", type=float, help="from gate closure (default: four fifths of the period)")
    add("--first-gate-at", type=float, metavar="UNIX_S", help="default: the next whole period on the clock")
    add("--ledger", choices=("sqlite", "etcd"), default="sqlite")
    add("--etcd", action="append", default=[], metavar="URL", help="once for each member")
    for name, what in (("ca", "etcd's authority"), ("cert", "a client certificate"), ("key", "its key")):
        add(f"--etcd-{name}", type=Path, metavar="FILE", help=f"{what}, as a path on the coordinators")


def main(arguments: argparse.Namespace) -> int:
    settings = Settings(_timetable(arguments), _etcd(arguments), arguments.rating_kw)
    register = Register.create(
        arguments.price_floor, arguments.price_cap, arguments.min_homes, arguments.min_share
    )
    with creating(arguments.folder, register, settings) as deployment:
        coordinators = [
            deployment.add_coordinator(address) for address in arguments.coordinator or [_ADDRESS]
        ]
        for peer in coordinators:
            deployment.certify(peer, None, CERTIFICATE_DAYS)
    first_gate = datetime.fromtimestamp(settings.timetable.first_gate_at, UTC)
    print(f"Created {arguments.folder}. Its first gate closes at {first_gate:%Y-%m-%d %H:%M:%S} UTC.")
    print(f"Keep {arguments.folder / 'authority'} backed up, and away from the operator and from every node.")
    print(f"Add hosts:  hushgrid enroll {arguments.folder} host --address HOST:PORT --homes N")
    for peer in coordinators:
        print(f"Start:      hushgrid coordinator {deployment.node_folder(peer) / CONFIG_FILE}")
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


def _etcd(arguments: argparse.Namespace) -> LedgerConfig | None:
    files = [arguments.etcd_ca, arguments.etcd_cert, arguments.etcd_key]
    if arguments.ledger == "sqlite":
        if arguments.etcd or any(files):
            raise BadInput("the --etcd options need --ledger etcd")
        return None
    ca_file, cert_file, key_file = (None if path is None else path.absolute() for path in files)
    try:
        return LedgerConfig(
            kind="etcd",
            endpoints=tuple(arguments.etcd),
            ca_file=ca_file,
            cert_file=cert_file,
            key_file=key_file,
        )
    except ValueError as error:
        raise BadInput(f"{error} (the options --etcd, --etcd-ca, --etcd-cert and --etcd-key)") from error
