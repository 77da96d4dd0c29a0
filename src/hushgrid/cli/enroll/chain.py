"""`hushgrid enroll DIR chain`, `new-chain` and `chain-end`: the timetable, and the stores' places."""

import argparse

import msgspec

from hushgrid.authority import chain
from hushgrid.authority.deployment import Deployment
from hushgrid.authority.settings import SQLITE_LEDGER
from hushgrid.cli.enroll.programme import add_used_argument, used_before
from hushgrid.cli.etcd_options import AUDITOR_ETCD, LEDGER_ETCD
from hushgrid.fleet.identity import AUDITOR_KEY_FILE
from hushgrid.fleet.ledger_access import CLIENTS_FILES, LEDGER_KEY_FILE
from hushgrid.ledger.location import LedgerConfig
from hushgrid.transport.config import DIRECTORY_FILE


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


def add_begin_arguments(parser: argparse.ArgumentParser) -> None:
    add_arguments(parser)
    add_used_argument(parser)


def add_end_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "last_interval", type=int, metavar="INTERVAL", help="the last in the auditor's old log"
    )
    parser.add_argument("--chain", type=int, metavar="N", help="default: the last earlier one that had begun")


def state_end(deployment: Deployment, arguments: argparse.Namespace) -> str:
    register = deployment.register
    number = chain.last_that_ran(register) if arguments.chain is None else arguments.chain
    chain.state_end(register, number, arguments.last_interval)
    return f"`settle` now needs chain {number}'s ledger up to interval {arguments.last_interval}."


def change(deployment: Deployment, arguments: argparse.Namespace) -> str:
    chain.change(deployment, _wanted(deployment, arguments))
    return _what_configs_must_say(deployment)


def begin(deployment: Deployment, arguments: argparse.Namespace) -> str:
    archive = chain.begin(deployment, _wanted(deployment, arguments))
    servers = deployment.register.servers
    if programme := servers.charter.programme:
        used = used_before(deployment, arguments.used)
        servers.change_charter(programme=msgspec.structs.replace(programme, used_before=used))
    etcd, log = deployment.settings.etcd, deployment.settings.auditor_etcd
    listed = servers.charter.chain
    assert listed is not None
    new_ledger = "" if etcd else " Move the coordinator's `data_dir`, with its ledger, to the archive."
    new_log = f'set `prefix = "{log.prefix}"` under [log]' if log else "move its log to the archive"
    return (
        f"Chain {listed.number} is signed. Keep {archive} with the ledger of chain {listed.number - 1}, "
        "which verifies against it.\n"
        f"Say which record was its last: hushgrid enroll {deployment.folder} chain-end INTERVAL\n"
        f"{_what_configs_must_say(deployment)}\n"
        f"Copy {deployment.folder / DIRECTORY_FILE} to every node.{new_ledger}\n"
        f"Copy the new {AUDITOR_KEY_FILE} from its folder to each replica of the auditor, and {new_log}."
    )


def _wanted(deployment: Deployment, arguments: argparse.Namespace) -> chain.Wanted:
    settings = deployment.settings
    return chain.Wanted(
        arguments.period_s,
        arguments.first_gate_at,
        arguments.deadline_s,
        arguments.ledger,
        LEDGER_ETCD.read(arguments, (settings.etcd or LedgerConfig()).prefix),
        AUDITOR_ETCD.read(arguments, (settings.auditor_etcd or LedgerConfig()).prefix),
    )


def _what_configs_must_say(deployment: Deployment) -> str:
    def lines(table: dict[str, object]) -> str:
        return "".join(f"\n    {k} = {msgspec.json.encode(v).decode()}" for k, v in table.items() if v)

    chain = deployment.register.servers.charter.chain
    assert chain is not None
    settings = deployment.settings
    ledger = chain.ledger._asdict() | _tls_files(settings.store_for("coordinator"))
    path = "" if settings.etcd else f'\n    path = "{SQLITE_LEDGER.path}"  # unless it has another'
    log = ""
    if chain.log:
        table = chain.log._asdict() | _tls_files(settings.store_for("auditor"))
        log = f"\nUnder [log], each replica of the auditor needs:{lines(table)}"
    for role in settings.roles_with_etcd_keys:
        log += (
            f"\nEach {role} needs the {LEDGER_KEY_FILE} in its folder, "
            f"and the members of their etcd need {deployment.folder / CLIENTS_FILES[role]}."
        )
    return (
        f"Under [timetable], each host, coordinator and auditor needs this, or it stops:"
        f"{lines(msgspec.structs.asdict(chain.timetable))}\n"
        f"Under [ledger], each coordinator needs:{lines(ledger)}{path}{log}"
    )


def _tls_files(etcd: LedgerConfig) -> dict[str, str]:
    paths = {key: getattr(etcd, key) for key in ("ca_file", "cert_file", "key_file")}
    return {key: str(path) for key, path in paths.items() if path}
