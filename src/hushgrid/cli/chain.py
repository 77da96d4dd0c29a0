"""`hushgrid enroll DIR chain` and `new-chain`: the board signs the timetable, and the stores' places."""

import argparse
import math
import re
import time
from dataclasses import replace

import msgspec

from hushgrid.cli.deployment import Deployment, place_of
from hushgrid.cli.etcd_options import AUDITOR_ETCD, LEDGER_ETCD
from hushgrid.fleet.chain_listing import ChainListing
from hushgrid.fleet.identity import AUDITOR_KEY_FILE
from hushgrid.ledger.location import LedgerConfig
from hushgrid.market.timetable import Timetable, check_timetable
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import CONFIG_FILE, DIRECTORY_FILE

_DEADLINE_SHARE = 0.8


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--period-s", type=float, help="only a new chain can have another")
    add(
        "--first-gate-at", type=float, metavar="UNIX_S", help="likewise; its default is the next whole period"
    )
    add("--deadline-s", type=float, help="default: the same share of the period as before")
    add("--ledger", choices=("sqlite", "etcd"), help="default: as it is, or etcd with --etcd")
    LEDGER_ETCD.add_to(parser)
    AUDITOR_ETCD.add_to(parser)


def timetable_of(period_s: float, first_gate_at: float | None, deadline_s: float | None) -> Timetable:
    """From the options of a command."""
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


def change(deployment: Deployment, arguments: argparse.Namespace) -> str:
    """The deadline, or a store's place. The first use in an older deployment lists its chain."""
    chain, before = deployment.register.directory.chain, deployment.settings.timetable
    given, fixed = (arguments.period_s, arguments.first_gate_at), (before.period_s, before.first_gate_at)
    if chain is None and (given != fixed or None in given):
        raise BadInput(
            f"give --period-s and --first-gate-at as in a running coordinator's {CONFIG_FILE}. "
            f"{deployment.settings_file} must agree, and has {fixed[0]} and {fixed[1]}: correct it if not"
        )
    if any(new not in (None, old) for new, old in zip(given, fixed, strict=True)):
        raise BadInput(
            "another period or first gate would change the time of every interval in the ledger. "
            f"Begin a new chain instead: hushgrid enroll {deployment.folder} new-chain"
        )
    timetable = _timetable(before, before.first_gate_at, arguments)
    etcd = _etcd(deployment, arguments)
    listed = (chain or ChainListing(timetable, place_of(etcd)))._replace(timetable=timetable)
    if listed.ledger != place_of(etcd):
        moved_after = (*listed.moved_after, deployment.last_closed_interval())
        listed = listed._replace(ledger=place_of(etcd), moved_after=moved_after)
    deployment.list_chain(listed, etcd)
    if log := _log(deployment, arguments):
        deployment.place_auditor_log(log)
    return _what_configs_must_say(deployment)


def begin(deployment: Deployment, arguments: argparse.Namespace) -> str:
    register, before = deployment.register, deployment.settings.timetable
    now = time.time()
    timetable = _timetable(before, arguments.first_gate_at, arguments)
    if timetable.first_gate_at < now or timetable.first_gate_at == before.first_gate_at:
        raise BadInput("give a --first-gate-at that is still to come, and is not the old chain's")
    number = register.directory.chain.number + 1 if register.directory.chain else 1
    etcd = _etcd(deployment, arguments)
    archive = deployment.keep_directory(f"chain-{number - 1}")
    register.end_chain()
    register.change_fleet(
        terms=tuple(replace(t, first_interval=0) for t in register.directory.fleet.terms[-1:])
    )
    etcd = _for_chain(etcd, number)
    log = _for_chain(_log(deployment, arguments), number)
    deployment.list_chain(ChainListing(timetable, place_of(etcd), number), etcd)
    if log:
        deployment.place_auditor_log(log)
    for peer in deployment.nodes("auditor"):
        deployment.touch(peer)
    new_ledger = "" if etcd else " Move the coordinator's `data_dir`, with its ledger, to the archive."
    new_log = f'set `prefix = "{log.prefix}"` under [log]' if log else "move its log to the archive"
    return (
        f"Chain {number} is signed. Keep {archive} with the old ledger, which verifies against it.\n"
        f"{_what_configs_must_say(deployment)}\n"
        f"Copy {deployment.folder / DIRECTORY_FILE} to every node.{new_ledger}\n"
        f"Copy the new {AUDITOR_KEY_FILE} from its folder to each replica of the auditor, and {new_log}."
    )


def _timetable(before: Timetable, first_gate_at: float | None, arguments: argparse.Namespace) -> Timetable:
    period_s = before.period_s if arguments.period_s is None else arguments.period_s
    if period_s is None:
        raise BadInput("give --period-s")
    deadline_s = arguments.deadline_s
    if deadline_s is None and before.period_s:
        deadline_s = min(before.deadline_s * (period_s / before.period_s), period_s)
    return timetable_of(period_s, first_gate_at, deadline_s)


def _etcd(deployment: Deployment, arguments: argparse.Namespace) -> LedgerConfig | None:
    """Where the ledger is to be. None is SQLite."""
    before = deployment.settings.etcd
    given = LEDGER_ETCD.read(arguments, (before or LedgerConfig()).prefix)
    if arguments.ledger == "sqlite":
        if given or len(deployment.nodes("coordinator")) > 1:
            raise BadInput("a SQLite ledger takes no --etcd, and serves only one coordinator")
        return None
    if given is None and before is None and arguments.ledger == "etcd":
        raise BadInput("--ledger etcd and the --etcd options go together")
    if given and (log := deployment.settings.auditor_etcd) and set(given.endpoints) & set(log.endpoints):
        raise BadInput("the auditor needs an etcd of its own, since the operator holds the ledger's")
    return given or before


def _log(deployment: Deployment, arguments: argparse.Namespace) -> LedgerConfig | None:
    """Where the auditor's log is to be. None is SQLite."""
    before = deployment.settings.auditor_etcd
    return AUDITOR_ETCD.read(arguments, (before or LedgerConfig()).prefix) or before


def _for_chain(etcd: LedgerConfig | None, number: int) -> LedgerConfig | None:
    """A prefix of its own, so that the old chain's keys can stay where they are."""
    if etcd is None:
        return None
    stem = re.sub(r"chain-[0-9]+/$", "", etcd.prefix)
    return msgspec.structs.replace(etcd, prefix=f"{stem}chain-{number}/")


def _what_configs_must_say(deployment: Deployment) -> str:
    def lines(table: dict[str, object]) -> str:
        return "".join(f"\n    {k} = {msgspec.json.encode(v).decode()}" for k, v in table.items() if v)

    chain = deployment.register.directory.chain
    assert chain is not None
    log = (
        f"\nUnder [log], each replica of the auditor needs:{lines(chain.log._asdict())}" if chain.log else ""
    )
    return (
        f"Under [timetable], each host, coordinator and auditor needs this, or it stops:"
        f"{lines(msgspec.structs.asdict(chain.timetable))}\n"
        f"Under [ledger], each coordinator needs:{lines(chain.ledger._asdict())}{log}"
    )
