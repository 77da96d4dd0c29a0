"""The file `authority/settings.toml`, from which each new node's config is made."""

from pathlib import Path

import msgspec

from hushgrid.fleet.chain_listing import ChainListing, LedgerPlace
from hushgrid.ledger.location import LedgerConfig
from hushgrid.market.timetable import Timetable
from hushgrid.services.coordinator.config import GridConfig

HOME_RATING_KW = 100.0
GENERATOR_RATING_KW = 10_000.0
SQLITE_LEDGER = LedgerConfig(path=Path("data", "ledger.db"))
SQLITE_LOG = LedgerConfig(path=Path("data", "log.db"))
_ETCD_FILES = Path("ledger-authority.crt"), None, None


class Settings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What every node's config must agree on, and the rating that a new home gets."""

    timetable: Timetable = Timetable()
    etcd: LedgerConfig | None = None
    home_rating_kw: float = HOME_RATING_KW
    auditor_etcd: LedgerConfig | None = None
    grid: GridConfig | None = None

    def under(self, chain: ChainListing | None) -> "Settings":
        """What is signed counts, since this file may have been edited, or come from an older backup."""
        if chain is None:
            return self
        etcd = self.etcd
        if chain.ledger.kind == "sqlite":
            etcd = None
        elif place_of(etcd) != chain.ledger:
            etcd = _etcd_at(chain.ledger, etcd or SQLITE_LEDGER)
        log = self.auditor_etcd
        if chain.log and place_of(log) != chain.log:
            log = _etcd_at(chain.log, log or SQLITE_LOG)
        return msgspec.structs.replace(self, timetable=chain.timetable, etcd=etcd, auditor_etcd=log)

    @property
    def issues_ledger_keys(self) -> bool:
        """The authority does for an etcd with TLS, unless an earlier release made one key for all."""
        etcd = self.etcd
        return etcd is not None and etcd.ca_file is not None and etcd.cert_file is None


def place_of(etcd: LedgerConfig | None) -> LedgerPlace:
    return (etcd or SQLITE_LEDGER).place


def _etcd_at(place: LedgerPlace, known: LedgerConfig) -> LedgerConfig:
    """The directory does not say where its TLS files are. If `known` has none, they get the usual names."""
    files: tuple[Path | None, ...] = (None, None, None)
    if place.endpoints[0].startswith("https://"):
        files = (known.ca_file, known.cert_file, known.key_file) if known.ca_file else _ETCD_FILES
    return LedgerConfig("etcd", LedgerConfig().path, place.endpoints, place.prefix, *files)
