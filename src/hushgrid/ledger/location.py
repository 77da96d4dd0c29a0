"""Where a ledger is kept, as the `[ledger]` table of a config says, and how to open it.

Opening touches neither disk nor network: a ledger that is away shows as `Unavailable` from each call.
A store's module is imported only when it is used.
"""

import contextlib
import ipaddress
from pathlib import Path
from typing import Literal

import msgspec

from hushgrid.fleet.chain_listing import LedgerPlace
from hushgrid.protocol.ledger import Ledger, ReportingReader
from hushgrid.system.addresses import parse_address


class LedgerConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    kind: Literal["sqlite", "etcd"] = "sqlite"
    path: Path = Path("ledger.db")
    """SQLite: the file. Coordinators on one machine may share it."""
    endpoints: tuple[str, ...] = ()
    """etcd: each member's client URL."""
    prefix: str = "/hushgrid/"
    """etcd: every key starts with this, so that one cluster can hold several ledgers."""
    ca_file: Path | None = None
    """etcd over TLS: the authority that signed the members' certificates."""
    cert_file: Path | None = None
    key_file: Path | None = None

    @property
    def place(self) -> LedgerPlace:
        if self.kind == "sqlite":
            return LedgerPlace()
        return LedgerPlace(self.kind, tuple(sorted({url.rstrip("/") for url in self.endpoints})), self.prefix)

    def __post_init__(self) -> None:
        if self.kind == "sqlite":
            if self.endpoints:
                raise ValueError('`endpoints` needs kind = "etcd"')
            return
        scheme = "https://" if self.ca_file else "http://"
        if not self.endpoints or not all(url.startswith(scheme) for url in self.endpoints):
            raise ValueError(
                "etcd needs `endpoints`: https://HOST:PORT with a `ca_file`, or http://HOST:PORT without one"
            )
        for url in self.endpoints:
            if not _is_address(url.removeprefix(scheme).partition("/")[0]):
                raise ValueError(f"{url!r} in `endpoints` is not an address, such as {scheme}10.0.0.5:2379")
        if bool(self.cert_file) != bool(self.key_file) or (self.cert_file and not self.ca_file):
            raise ValueError("a client certificate needs all of `ca_file`, `cert_file` and `key_file`")


def _is_address(address: str) -> bool:
    """Its port may be left out."""
    for whole in (address, f"{address}:443"):
        with contextlib.suppress(ValueError):
            host, _ = parse_address(whole)
            is_number = ":" in host or host.replace(".", "").isdigit()
            return bool(ipaddress.ip_address(host) if is_number else host.encode("idna"))
    return False


class LedgerFile(msgspec.Struct, frozen=True):
    """Any TOML file with a `[ledger]` table, such as a coordinator's."""

    ledger: LedgerConfig


def open_ledger(config: LedgerConfig, coordinator: int) -> Ledger:
    if config.kind == "etcd":
        from hushgrid.ledger.etcd import EtcdLedger

        return EtcdLedger(config, coordinator)
    from hushgrid.ledger.sqlite import SqliteLedger

    return SqliteLedger(Path(config.path))


def open_reader(config: LedgerConfig) -> ReportingReader:
    """Safe to share between threads. It creates nothing: a file that is not there yet is `Unavailable`."""
    if config.kind == "etcd":
        from hushgrid.ledger.etcd import EtcdReader
        from hushgrid.ledger.etcd_store import connect

        return EtcdReader(connect(config), config.endpoints, config.prefix)
    from hushgrid.ledger.sqlite import SqliteReader

    return SqliteReader(Path(config.path))
