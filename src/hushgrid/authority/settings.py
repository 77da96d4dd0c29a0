"""The file `authority/settings.toml`, from which each new node's config is made."""

import math
from pathlib import Path

import msgspec

from hushgrid.fleet.chain_listing import ChainListing, LedgerPlace
from hushgrid.fleet.ledger_access import LEDGER_KEY_FILE
from hushgrid.fleet.names import Role
from hushgrid.ledger.location import LedgerConfig
from hushgrid.market.timetable import Timetable
from hushgrid.services.coordinator.config import GridConfig
from hushgrid.system.config import load_table
from hushgrid.system.errors import BadInput

GENERATOR_RATING_KW = 10_000.0
SQLITE_LEDGER = LedgerConfig(path=Path("data", "ledger.db"))
SQLITE_LOG = LedgerConfig(path=Path("data", "log.db"))
OWN_ETCD_AUTHORITY = Path("ledger-authority.crt")
"""As a `ca_file`, it is in each node's own folder."""
_ETCD_FILES = OWN_ETCD_AUTHORITY, None, None


class Settings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What every node's config must agree on, and the rating that a new home gets."""

    timetable: Timetable = Timetable()
    etcd: LedgerConfig | None = None
    home_rating_kw: float = math.inf
    """It is infinite unless the board has given one for all its homes."""
    auditor_etcd: LedgerConfig | None = None
    grid: GridConfig | None = None

    def rating_of_a_home(self, given_kw: float | None) -> float:
        """It is never guessed: a high one lets a home move the price, and a low one cuts its bids."""
        if math.isinf(rating_kw := given_kw or self.home_rating_kw):
            raise BadInput(
                "nothing was changed. A home needs a rating, which is the most that it may bid: give its "
                "main fuse, as in --fuse 3x25, or --rating-kw. A sheet of members may have a column for "
                "either, called fuse or rating_kw"
            )
        return rating_kw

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
    def etcds(self) -> dict[Role, LedgerConfig]:
        """Returns them by the role of their clients."""
        stores: dict[Role, LedgerConfig | None] = {"coordinator": self.etcd, "auditor": self.auditor_etcd}
        return {role: etcd for role, etcd in stores.items() if etcd}

    @property
    def roles_with_etcd_keys(self) -> list[Role]:
        """The authority issues keys to an etcd with TLS, unless its clients were given one to share."""
        return [role for role, etcd in self.etcds.items() if etcd.ca_file and not etcd.cert_file]

    def may_use_an_etcd_key(self, role: Role) -> bool:
        """These settings may be from a backup, and name a shared key that has since been given up."""
        return role in self.etcds and self.etcds[role].ca_file is not None

    def store_for(self, role: Role) -> LedgerConfig:
        """Returns a coordinator's `[ledger]`, or a replica's `[log]`."""
        store = self.etcds.get(role, SQLITE_LOG if role == "auditor" else SQLITE_LEDGER)
        if role not in self.roles_with_etcd_keys:
            return store
        return msgspec.structs.replace(store, cert_file=Path(LEDGER_KEY_FILE), key_file=Path(LEDGER_KEY_FILE))


def read_settings(path: Path) -> Settings:
    """Reading puts a relative `ca_file` in the authority's folder. If it is not there, it is a node's own."""

    def as_meant(etcd: LedgerConfig | None) -> LedgerConfig | None:
        file = etcd.ca_file if etcd else None
        if etcd and file and file.match(f"{path.parent.name}/{OWN_ETCD_AUTHORITY}") and not file.exists():
            return msgspec.structs.replace(etcd, ca_file=OWN_ETCD_AUTHORITY)
        return etcd

    read = load_table(path, Settings)
    return msgspec.structs.replace(read, etcd=as_meant(read.etcd), auditor_etcd=as_meant(read.auditor_etcd))


def place_of(etcd: LedgerConfig | None) -> LedgerPlace:
    return (etcd or SQLITE_LEDGER).place


def _etcd_at(place: LedgerPlace, known: LedgerConfig) -> LedgerConfig:
    """The directory does not say where its TLS files are. If `known` has none, they get the usual names."""
    files: tuple[Path | None, ...] = (None, None, None)
    if place.endpoints[0].startswith("https://"):
        files = (known.ca_file, known.cert_file, known.key_file) if known.ca_file else _ETCD_FILES
    return LedgerConfig("etcd", LedgerConfig().path, place.endpoints, place.prefix, *files)
