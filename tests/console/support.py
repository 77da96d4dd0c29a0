"""A coordinator's folder without the coordinator: the test writes its ledger and its health file."""

import asyncio
import dataclasses
import datetime
import json
import math
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from ipaddress import ip_address
from pathlib import Path
from types import SimpleNamespace
from typing import Any, get_args
from unittest import mock

import httpx
import msgspec
import numpy as np
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.authority.register import Register
from hushgrid.cli.main import main
from hushgrid.console.access import Keyring
from hushgrid.console.app import build_app
from hushgrid.console.board import Board
from hushgrid.console.report import Report
from hushgrid.console.settings import HttpConfig, Role, mint_token
from hushgrid.fleet.authority import Authority
from hushgrid.fleet.directory import AuditorListing, RecordKey
from hushgrid.fleet.directory.flat import FlatDirectory
from hushgrid.fleet.directory.splitting import publish
from hushgrid.fleet.identity import KEY_FILE
from hushgrid.fleet.key_files import write_keys
from hushgrid.fleet.names import Peer
from hushgrid.ledger.location import LedgerConfig, open_ledger
from hushgrid.ledger.notices import open_notices
from hushgrid.ledger.signer import Signer
from hushgrid.ledger.times import StoredTimes
from hushgrid.market.connection import GridBid, Terms
from hushgrid.market.controls import AtGate, Posted
from hushgrid.market.events import Programme
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.coordinator.health import CellHealth, Health
from hushgrid.protocol.messages import HostHealth
from hushgrid.protocol.messages.times import CellTimes, Waited
from hushgrid.protocol.record import Record
from hushgrid.protocol.signing import sign_record
from hushgrid.protocol.times import CellsOfAPass, IntervalTimes, TimedCell, TimedStep
from hushgrid.services.coordinator.checked_store import CheckedStore
from hushgrid.services.coordinator.config import HEALTH_FILE, CoordinatorConfig, GridConfig
from hushgrid.services.coordinator.coordinator import Coordinator
from hushgrid.system.files import replace_file
from hushgrid.transport.config import DIRECTORY_FILE, load_config, write_config
from hushgrid.transport.membership import COUNTERSIGNATURE_CONTEXT, SIGNATURE_CONTEXT
from tests.records import with_lists
from tests.support import eventually, free_port

HOMES, LEFT_OUT, GENERATORS = 5000, 100, 60
BACK_TO_BACK = Timetable(period_s=None)
GRID = GridConfig(target_kw=6000, limit_kw=8000, export_limit_kw=2000, meter_range_kw=1e5)
AUTHORITY = Authority.create()
_KEY = Ed25519PrivateKey.generate()
_REGISTER = Register.create(-500.0, 3000.0, 1, 0.5)
_REGISTER.sign()
_NO_FLEET = _REGISTER.directory.fleet


def answers(url: str, **options: Any) -> bool:
    try:
        return httpx.get(f"{url}/healthz", **options).is_success
    except httpx.TransportError:
        return False


def command(*argv: object) -> int:
    with mock.patch("sys.argv", ["hushgrid", *map(str, argv)]):
        return main()


def importing(import_kw: float, terms: Terms = GRID.terms, meter_stale: bool = False) -> dict[str, Any]:
    """A record's fields."""
    return GridBid(terms, 60.0, 1500.0, meter_stale).figures(None, (0.0, 0.0), float(import_kw))


def bearer(secret: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {secret}"}


def give_keys(folder: Path, coordinator: int = 0) -> None:
    """A new key and certificate. Every site has the same authority, as if it were of one deployment."""
    key = Ed25519PrivateKey.generate()
    (folder / KEY_FILE).unlink(missing_ok=True)
    certificate = AUTHORITY.issue(Peer("coordinator", coordinator), key.public_key())
    write_keys(folder, AUTHORITY, certificate, key, durable=False)
    if not (folder / DIRECTORY_FILE).exists():
        give_directory(folder)


def give_directory(folder: Path, *revoked: int, programme: Programme | None = None) -> None:
    """It revokes the certificates with those serial numbers."""
    fleet = dataclasses.replace(_NO_FLEET, version=1 + len(revoked), programme=programme)
    keys, auditor = ((RecordKey(_KEY.public_key().public_bytes_raw()),),), AuditorListing().with_key(_KEY)
    directory = FlatDirectory(fleet, (), ("",), keys, frozenset(revoked), auditor)
    replace_file(folder / DIRECTORY_FILE, publish(directory, AUTHORITY.key).announcement, durable=False)


def signed(record: Record) -> Record:
    """By the coordinator and the auditor that every site's directory lists."""
    record = sign_record(record, 0, SimpleNamespace(sign=lambda data: _KEY.sign(SIGNATURE_CONTEXT + data)))
    countersignature = _KEY.sign(COUNTERSIGNATURE_CONTEXT + record.countersigned_part)
    return msgspec.structs.replace(record, countersignature=countersignature.hex())


class _Direct(httpx.BaseTransport):
    def __init__(self, app: Any) -> None:
        self._transport = httpx.ASGITransport(app)

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        async def exchange() -> httpx.Response:
            response = await self._transport.handle_async_request(request)
            return httpx.Response(
                response.status_code, headers=response.headers, content=await response.aread()
            )

        return asyncio.run(exchange())


class Site:
    def __init__(
        self, folder: Path, timetable: Timetable = BACK_TO_BACK, grid: GridConfig | None = GRID, **http: Any
    ) -> None:
        minted = {role: mint_token(f"the-{role}", role) for role in get_args(Role)}
        self.secrets = {role: secret for role, (secret, _) in minted.items()}
        tokens = tuple(token for _, token in minted.values())
        self.http = HttpConfig(listen=f":{free_port()}", tokens=tokens, **http)
        self.config_file, self.ledger_file = folder / "coordinator.toml", folder / "ledger.db"
        self.timetable = timetable
        table = msgspec.to_builtins(self.http)
        config = CoordinatorConfig(
            number=0, ledger=LedgerConfig(), timetable=timetable, grid=grid, http=table
        )
        write_config(self.config_file, config, durable=False)
        (folder / "data").mkdir()
        give_keys(folder)
        self.ledger = open_ledger(LedgerConfig(path=self.ledger_file), 0)
        assert self.ledger.lead()
        self._writing = threading.Lock()
        self.report()

    def commit(self, count: int = 1, **fields: Any) -> Record:
        """Fresh intervals; or stale ones, given a reason."""
        for _ in range(count):
            record = signed(self._next(self.ledger.head(), fields))
            self.ledger.append(record)
        return record

    def report(self, age_s: float = 0, hosts: int = 8, states: dict | None = None, **fields: Any) -> None:
        listed = [HostHealth(host, 625, (states or {}).get(host, "up")) for host in range(hosts)]
        listed = fields.pop("listed", listed)
        usual = {"leading": True, "phase": "waiting", "problem": None, "next_interval": 0, "clearing_s": {}}
        brokers = fields.pop("brokers", {"north:7200": "up", "south:7200": "up"})
        beside = {"generators": list(range(HOMES, HOMES + GENERATORS)), "homes_needed": HOMES * 3 // 4}
        beside |= {key: fields.pop(key) for key in Report.__struct_fields__ if key in fields}
        health = Health(coordinator=0, hosts=listed, **usual | fields)
        self._report = {"health": health, "dropped": {"malformed": 3}, "brokers": brokers} | beside
        self._age_s = age_s
        self._write_report()

    def report_cells(self, **fields: Any) -> None:
        """Eight hosts in cell 0 and 2,000 in each of two more. Of the 1,505 missing, one is named."""
        usual = {
            "listed": [*(HostHealth(host, 625, "up") for host in range(8)), HostHealth(77, 1, "gone")],
            "cells": [
                CellHealth(0, None, 8, 8, 0),
                CellHealth(1, 0, 2000, 1995, 5),
                CellHealth(2, 1, 2000, 500, 0),
            ],
            "concentrators": {0: True, 1: True},
            "brokers": dict.fromkeys(("a:1", "b:1", "c:1", "d:1"), "up"),
            "pairs": [["a:1", "b:1"], ["c:1", "d:1"]],
            "cell_pairs": [0, 1, 1],
        }
        self.report(**usual | fields)

    def _write_report(self) -> None:
        with self._writing:
            data = msgspec.json.encode(self._report | {"at": time.time() - self._age_s})
            replace_file(self.config_file.parent / "data" / HEALTH_FILE, data, durable=False)

    @property
    def config(self) -> CoordinatorConfig:
        return load_config(self.config_file, CoordinatorConfig)

    def board(self) -> Board:
        return Board(self.config)

    def store(self) -> CheckedStore:
        """As its coordinator has it just after a start."""
        return CheckedStore(self.config, self.ledger, Signer.from_files(self.config))

    def posted(self) -> Posted:
        return self.store().posts.read()

    def at_gate(self, wall_s: float = 0.0) -> AtGate:
        """What its coordinator would clear the next interval with."""
        with mock.patch("hushgrid.services.coordinator.coordinator.CoordinatorMachine"):
            membership = mock.Mock(fleet=Signer.from_files(self.config).directory().fleet)
            given = mock.Mock(wall=lambda: wall_s), 0, membership, self.timetable, self.ledger, mock.Mock()
            leader = Coordinator(*given, grid=GRID, notices=self.store())
        return leader._read_controls(self.ledger.head())

    def lose_posts(self) -> None:
        """Both the store's and the coordinator's copy."""
        for path in (Path(f"{self.ledger_file}.grid"), *self.config.data_dir.glob("*.grid")):
            path.unlink(missing_ok=True)

    def client(self, board: Board, role: str | None = "operator") -> httpx.Client:
        """In this process. Nothing polls but `refresh`."""
        self.refresh(board)
        headers = bearer(self.secrets[role]) if role else {}
        app = build_app(board, Keyring(self.http.tokens), self.http)
        return httpx.Client(transport=_Direct(app), base_url="http://console", headers=headers)

    def refresh(self, board: Board) -> None:
        self._write_report()
        board.records.poll()
        board.poll_notices()
        board.poll_health()

    @contextmanager
    def served(self, **options: Any) -> Iterator[subprocess.Popen]:
        """By the real process, while the health file is rewritten as a coordinator would."""
        console = subprocess.Popen([sys.executable, "-m", "hushgrid.console", str(self.config_file)])
        beat = threading.Thread(target=self._report_while, args=(console,))
        beat.start()
        try:
            eventually(lambda: console.poll() is not None or answers(self.http.url, **options))
            assert console.poll() is None
            yield console
        finally:
            console.kill()
            console.wait()
            beat.join()

    def _report_while(self, console: subprocess.Popen) -> None:
        while console.poll() is None:
            self._write_report()
            time.sleep(0.25)

    def _next(self, head: Record | None, fields: dict[str, Any]) -> Record:
        interval = head.interval + 1 if head else 0
        gate_at = self.timetable.gate_at(interval) or time.time() - 2
        made: dict[str, Any] = {"gate_closed_at": gate_at, "committed_at": gate_at + 2}
        made |= {"interval": interval, "prev_hash": head and head.hash, "homes_enrolled": HOMES}
        lists = {name: fields.pop(name) for name in ("left_out", "not_acted") if name in fields}
        lists["enrolled"] = np.arange(HOMES + GENERATORS)
        if "reason" in fields:
            held = {name: getattr(head, name) for name in ("price", "homes_kw", "generators") if head}
            return with_lists(Record(status="stale", **made | held | fields), **lists)
        homes_kw = 4900 + 2000 * math.sin(interval / 40)
        shares = np.linspace(0, 2 / GENERATORS, GENERATORS).tolist()
        made |= {
            "price": 80 + 30 * math.sin(interval / 40),
            "homes": HOMES - LEFT_OUT,
            "homes_kw": homes_kw,
            "generators": {HOMES + number: -homes_kw * share for number, share in enumerate(shares)},
        }
        record = Record(status="fresh", passes=2, rounds=90, **made | fields)
        return with_lists(record, **{"left_out": range(LEFT_OUT)} | lists)


def records_in(response: httpx.Response) -> Iterator[dict]:
    event = None
    for line in response.iter_lines():
        field, _, value = line.partition(": ")
        if field == "event":
            event = value
        elif field == "data" and event == "record":
            yield json.loads(value)


def write_certificate(folder: Path) -> None:
    key, name = ec.generate_private_key(ec.SECP256R1()), x509.Name.from_rfc4514_string("CN=console")
    now, day = datetime.datetime.now(datetime.UTC), datetime.timedelta(days=1)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day)
    names = x509.SubjectAlternativeName([x509.IPAddress(ip_address("127.0.0.1"))])
    certificate = builder.add_extension(names, critical=False).sign(key, hashes.SHA256())
    pem, plain = serialization.Encoding.PEM, serialization.NoEncryption()
    (folder / "tls.crt").write_bytes(certificate.public_bytes(pem))
    (folder / "tls.key").write_bytes(key.private_bytes(pem, serialization.PrivateFormat.PKCS8, plain))


def stored_times(site: Site) -> StoredTimes:
    return StoredTimes(open_notices(site.config.ledger), Signer.from_files(site.config))


def a_stall(interval: int, stall_s: float) -> IntervalTimes:
    """Returns the times of an interval in which host 77 of cell 3 stalled for so long."""
    wait = Waited(77, "bid", "paid", 0.1, 0.1 + stall_s, stall_s)
    slow = CellTimes(
        0.05, 0.25 + stall_s, 0.1, 0.15, 0.1 + stall_s, 0.15 + stall_s, 0.2 + stall_s, 1, waits=(wait,)
    )
    usual = CellTimes(0.05, 0.25, 0.1, 0.15, 0.17, 0.2, 0.22, 1)
    cells = CellsOfAPass(9, 0, [], TimedCell(3, 1, slow), TimedCell(5, 0, usual))
    steps = [
        TimedStep("consulting", 0.05, 1),
        TimedStep("summing", 0.2 + stall_s, 1, cells),
        TimedStep("opening", 0.2, 5),
        TimedStep("delivering", 0.35, last_cell=4),
    ]
    return IntervalTimes(interval, 1, steps, round(0.8 + stall_s, 3))
