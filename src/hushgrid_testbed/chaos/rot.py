"""Damages the files of a node that is down."""

import random
from pathlib import Path
from typing import get_args

from hushgrid.services.host.journal import FileJournal, Kind
from hushgrid.transport.membership import KEPT_FILE
from hushgrid_testbed.chaos.storms import role_of
from hushgrid_testbed.faults.damage import damaged

_MOST_FILES = 3
_ETCD_FILES = ("life-*/member/snap/db", "life-*/member/wal/*.wal", "life-*/verified-heads")


def damage_disk(name: str, disk: Path, draw: random.Random) -> list[str]:
    """Returns the damaged files that the node must report, since it reads all of them when it starts.

    It need never read old bids or its own prices, and a key's text or etcd's files have bytes that mean
    nothing.
    """
    must_report = {disk / KEPT_FILE: KEPT_FILE}
    files = []
    match role_of(name):
        case "host":
            journal = FileJournal(disk / "journal", None)
            for kind in get_args(Kind):
                for interval in journal.intervals(kind)[-1:]:
                    files.append(disk / "journal" / kind / str(interval))
                    if kind not in ("bids", "prices"):
                        must_report[files[-1]] = f"{kind}/{interval}"
        case "coordinator":
            files += [*disk.glob("*.key"), *disk.glob("*.json")]
        case "auditor":
            files += [*disk.glob("*.key"), *disk.glob("log.db"), *disk.glob("log.db-wal")]
        case "ledger" | "auditor_store":
            files += [file for pattern in _ETCD_FILES for file in disk.glob(pattern)]
    files = sorted([*files, *disk.glob(KEPT_FILE)])
    chosen = draw.sample(files, min(len(files), draw.randint(1, _MOST_FILES)))
    for file in chosen:
        _damage_file(file, draw)
    return [must_report[file] for file in chosen if file in must_report]


def _damage_file(file: Path, draw: random.Random) -> None:
    """etcd pads its files with zeros, which would take nearly every hit."""
    content = file.read_bytes()
    used = content.rstrip(b"\0")
    spoiled = damaged(used, draw)
    padding = content[len(used) :] if len(spoiled) == len(used) else b""
    file.write_bytes(spoiled + padding)
