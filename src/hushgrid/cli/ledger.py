"""`hushgrid ledger`: set up and run the ledger's etcd; export, back up, restore or verify a ledger.

Exits 1 if a chain is broken or a ledger refuses or does not answer, and 2 on a bad argument.
"""

import argparse
import signal
import sys
from collections.abc import Iterator, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import msgspec

from hushgrid.fleet.directory import BadDirectory, Directory
from hushgrid.fleet.directory.files import read_directory
from hushgrid.fleet.identity import public_key, read_authority
from hushgrid.ledger.backup import back_up, restore
from hushgrid.ledger.chain import BrokenChain
from hushgrid.ledger.export import csv_lines, jsonl_lines, write_parquet
from hushgrid.ledger.genuine import check_signatures
from hushgrid.ledger.location import open_ledger
from hushgrid.ledger.notices import open_notices
from hushgrid.ledger.revocations import post_revocations
from hushgrid.ledger.signer import Signer
from hushgrid.ledger.source import locate, records_at
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.ledger import Conflict, Damaged, Unavailable
from hushgrid.protocol.record import Record
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.auditor.moving import move_log
from hushgrid.services.auditor.override import give_override
from hushgrid.services.coordinator.backed_up_posts import (
    coordinator_at,
    posts_to_back_up,
    posts_to_restore,
    vouch_for,
)
from hushgrid.services.coordinator.config import CoordinatorConfig
from hushgrid.system.addresses import parse_address
from hushgrid.system.config import load_table
from hushgrid.system.errors import BadInput
from hushgrid.system.files import new_file
from hushgrid.system.logs import log_to_stderr
from hushgrid.transport.config import load_config
from hushgrid_etcd import override
from hushgrid_etcd.config import Address, MemberConfig
from hushgrid_etcd.provision import Provisioned, provision
from hushgrid_etcd.supervisor import Supervisor

_SOURCE = "a config with a [ledger] table (.toml), an export (.jsonl), a backup, or a SQLite ledger"
_NOT_A_COORDINATOR = -1


class _LogFile(msgspec.Struct):
    log: dict[str, Any] | None = None


class _TimetableFile(msgspec.Struct):
    timetable: Timetable | None = None


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(required=True, metavar="ACTION")

    def action(name: str, act: object, summary: str) -> argparse.ArgumentParser:
        command = actions.add_parser(name, help=summary, description=summary)
        command.set_defaults(act=act)
        return command

    command = action("init", _init, "write the configs and certificates for three etcd members")
    command.add_argument("folder", type=Path, help="a new folder")
    command.add_argument(
        "members", nargs=3, metavar="HOST:PORT", help="a member's client port; it uses the next three too"
    )
    command = action("member", _member, "run one etcd member, safely across restarts and lost disks")
    command.add_argument("config", type=Path, help="its member.toml")
    command = action("export", _export, "write all records as JSON lines, CSV or Parquet")
    command.add_argument("source", type=Path, help=_SOURCE)
    command.add_argument("--out", type=Path, required=True, help="a new .jsonl, .csv or .parquet file")
    command = action("backup", _backup, "copy a ledger, which may be in use, into one verified file")
    command.add_argument("source", type=Path, help=_SOURCE)
    command.add_argument("--out", type=Path, required=True, help="a new file")
    command = action("restore", _restore, "add the records that a ledger lacks; never overwrites any")
    command.add_argument("source", type=Path, help=_SOURCE)
    command.add_argument("--into", type=Path, required=True, help="a config (.toml), or a SQLite ledger")
    command = action(
        "override", _override, "end a leader's wait for witnesses, or two members' for the third"
    )
    command.add_argument("config", type=Path, help="the auditor's config, or a member.toml, on its machine")
    which = command.add_mutually_exclusive_group(required=True)
    which.add_argument(
        "--without-member",
        type=int,
        metavar="N",
        help="the etcd member that is lost. Give it only if neither other member's disk is a copy",
    )
    which.add_argument(
        "--give-up-from",
        type=int,
        metavar="INTERVAL",
        help="the ledger's next interval. Any record that it or a later one has had is given up for good",
    )
    command = action("move-log", _move_log, "copy a lone auditor's log from SQLite to etcd, for replicas")
    command.add_argument("source", type=Path, help="the SQLite log, on the auditor's machine")
    command.add_argument("--into", type=Path, required=True, help="the auditor's config, with its new [log]")
    command = action("verify", _verify, "walk the hash chain from the first record to the newest")
    command.add_argument("source", type=Path, help=_SOURCE)
    command.add_argument("--expect", metavar="HASH", help="fail unless a record has this hash")
    command.add_argument("--config", type=Path, help="a coordinator's, whose directory checks the signatures")


def main(arguments: argparse.Namespace) -> int:
    try:
        arguments.act(arguments)
    except (BrokenChain, Conflict, Unavailable) as error:
        print(f"hushgrid ledger: {error}", file=sys.stderr)
        return 1
    return 0


def make_members(folder: Path, addresses: Sequence[str]) -> Provisioned:
    try:
        if folder.exists() and any(folder.iterdir()):
            raise BadInput(f"{folder} is not empty: choose a new folder")
        members = [Address(host, *range(port, port + 4)) for host, port in map(parse_address, addresses)]
        if any(member.founding_port > 65535 for member in members):
            raise BadInput("a member needs four ports in a row: choose one below 65533")
        return provision(folder, members, [Path("data")] * len(members), tls=True)
    except (ValueError, OSError) as error:
        raise BadInput(str(error)) from error


def _init(arguments: argparse.Namespace) -> None:
    made = make_members(arguments.folder, arguments.members)
    for (host, _), file in zip(map(parse_address, arguments.members), made.member_files, strict=True):
        print(f"Copy {file.parent} to {host}, and run there: hushgrid ledger member {file.name}")
    print(f"The servers that use it need only {made.ledger.ca_file}.")
    print("Give that to `hushgrid init` as --etcd-ca, or as --auditor-etcd-ca if this etcd is the auditor's.")
    print(f"{made.client_file} and its key can't be revoked, so use them only for backups.")


def _member(arguments: argparse.Namespace) -> None:
    config = load_table(arguments.config, MemberConfig)
    log_to_stderr(f"ledger-{config.number}", "info")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    Supervisor(config).run()


def _export(arguments: argparse.Namespace) -> None:
    out: Path = arguments.out
    if out.suffix not in (".jsonl", ".csv", ".parquet"):
        raise BadInput(f"--out {out}: the name must end in .jsonl, .csv or .parquet")
    records = records_at(arguments.source)
    with new_file(out) as draft, draft.open("wb") as file:
        if out.suffix == ".parquet":
            write_parquet(records, file)
        else:
            file.writelines(jsonl_lines(records) if out.suffix == ".jsonl" else csv_lines(records))
    print(f"Exported to {out}")


def _backup(arguments: argparse.Namespace) -> None:
    if arguments.out.suffix in (".toml", ".jsonl"):
        raise BadInput(f"--out {arguments.out}: a backup is a SQLite file; name it .db")
    posts, remarks = posts_to_back_up(arguments.source)
    head = back_up(records_at(arguments.source), arguments.out, posts)
    print(*remarks, f"Backed up to {arguments.out}: {_summary(head)}", sep="\n")


def _restore(arguments: argparse.Namespace) -> None:
    source, into = arguments.source, locate(arguments.into)
    is_config = arguments.into.suffix == ".toml"
    timetable = load_table(arguments.into, _TimetableFile).timetable if is_config else None
    with closing(open_ledger(into, _NOT_A_COORDINATOR)) as ledger, closing(open_notices(into)) as notices:
        try:
            if directory := _directory_of(arguments.into):
                post_revocations(into, directory)
            posts, remarks = posts_to_restore(source, arguments.into, notices)
            added = restore(
                lambda: _signed_records(source, arguments.into), posts, ledger, notices, timetable
            )
            remarks += vouch_for(posts, arguments.into)
            if directory is None:
                remarks.append(f"The signatures were not checked, since {arguments.into} gives no directory.")
        except Unavailable as error:
            raise Unavailable(f"{error}. What was restored stays: run this again to carry on") from error
        print(*remarks, f"Added {added} records. The ledger now holds {_summary(ledger.head())}", sep="\n")


def _auditor_at(config: Path) -> AuditorConfig:
    if load_table(config, _LogFile).log is None:
        raise BadInput(f"{config} is not an auditor's config: run this on the auditor's machine")
    return load_config(config, AuditorConfig)


def _move_log(arguments: argparse.Namespace) -> None:
    try:
        copied, reports = move_log(arguments.source, _auditor_at(arguments.into))
    except Unavailable as error:
        raise Unavailable(f"{error}. What was copied stays: run this again to carry on") from error
    notes = (f"Note: {report}" for report in reports)
    print(*notes, f"Copied {copied} intervals. Start the auditor, which serves from the next gate.", sep="\n")


def _override(arguments: argparse.Namespace) -> None:
    if (lost := arguments.without_member) is not None:
        override.give(load_table(arguments.config, MemberConfig), lost)
        print(f"The members have a quorum. Until member {lost} is back, each restart needs this again.")
        return
    first = arguments.give_up_from
    leader = give_override(_auditor_at(arguments.config), first)
    print(f"Coordinator {leader} will go on from interval {first}. A leader that starts later will not.")


def _verify(arguments: argparse.Namespace) -> None:
    head, found = None, arguments.expect is None
    config = arguments.config or arguments.source
    if arguments.config:  # so that one that can't be used is an error
        Signer.from_files(load_config(config, CoordinatorConfig)).directory()
    for head in _signed_records(arguments.source, config):
        found = found or head.hash == arguments.expect
    if not found:
        raise BrokenChain(f"no record has the hash {arguments.expect}: the chain is cut short or rewritten")
    print(f"The chain is whole: {_summary(head)}")
    if _directory_of(config) is None:
        print("Its signatures were not checked. For that, give a coordinator's config as --config.")


def _signed_records(source: Path, config: Path) -> Iterator[Record]:
    """If `config` is a coordinator's, it raises at the end unless the newest record is genuine."""
    directory, newest = _directory_of(config), None
    for newest in records_at(source):
        yield newest
    if directory and newest:
        try:
            check_signatures(newest, _of_its_chain(newest, directory, config))
        except Damaged as error:
            raise BrokenChain(str(error)) from error


def _of_its_chain(record: Record, newest: Directory, path: Path) -> Directory:
    """Returns the directory that the config names, if that is of an ended chain and this record is too."""
    config = load_config(path, CoordinatorConfig)
    with suppress(OSError, BadDirectory):
        named = read_directory(config.directory, public_key(read_authority(config.keys)))
        chain = named.chain if named.charter.chain_number < newest.charter.chain_number else None
        if chain and chain.timetable.has_gate(record.interval, record.gate_closed_at):
            return named
    return newest


def _directory_of(config: Path) -> Directory | None:
    coordinator = coordinator_at(config)
    return Signer.from_files(coordinator).directory() if coordinator else None


def _summary(head: Record | None) -> str:
    return "no records" if head is None else f"{head.interval + 1} records, the newest with hash {head.hash}"
