"""Every certificate that the authority has issued, and the questions that are asked of them."""

import json
import zlib
from collections.abc import Iterable, Iterator
from typing import Any, Self

import msgspec
from cryptography import x509

from hushgrid.authority.storage import Store
from hushgrid.fleet.authority import counter_of, signed_at
from hushgrid.fleet.identity import holder_of, public_key
from hushgrid.fleet.invitations import is_an_invitations
from hushgrid.fleet.names import Peer, parse_peer

_ROWS_AT_A_TIME = 10_000


class Issued(msgspec.Struct, frozen=True, omit_defaults=True):
    node: str
    serial: int
    key: bytes
    expires_at: float
    exchange_key: bytes = b""
    """Empty if it is not known. Defaults are left out, so that an earlier release's checksum still holds."""
    signed_at: int = 0
    """Zero before format 8."""
    counter: int = 0
    """Zero if the certificate has none."""

    @classmethod
    def of(cls, certificate: x509.Certificate, exchange_key: bytes = b"") -> Self:
        key = public_key(certificate).public_bytes_raw()
        expires_at = certificate.not_valid_after_utc.timestamp()
        at = signed_at(certificate)
        return cls(
            holder_of(certificate),
            certificate.serial_number,
            key,
            expires_at,
            exchange_key,
            at,
            counter_of(certificate),
        )


class Certificates:
    """Each node's are in the order in which they were issued."""

    def __init__(self, store: Store) -> None:
        self._store = store

    def __iter__(self) -> Iterator[Issued]:
        """Goes node by node. It reads a few at a time, so that it holds up no writer."""
        after, page = ("", 0, 0), "(role, number, place) > (?, ?, ?)"
        while rows := self._rows(page, *after, most=_ROWS_AT_A_TIME):
            yield from map(self._checked, rows)
            after = rows[-1][:3]

    def __len__(self) -> int:
        return int(self._store.value("select count(*) from certificates"))

    def of_node(self, peer: Peer) -> list[Issued]:
        return [*map(self._checked, self._rows("role = ? and number = ?", *peer))]

    def of_servers(self) -> list[Issued]:
        return [*map(self._checked, self._rows("role in ('auditor', 'concentrator', 'coordinator')"))]

    def hosts_with_one_that_lacks_an_exchange_key(self) -> list[int]:
        rows = self._store.rows(
            "select number from certificates indexed by certificates_without_exchange_key "
            "where exchange_key = x'' and role = 'host'"
        )
        return [number for (number,) in rows]

    def with_key(self, key: bytes) -> list[Issued]:
        return [*map(self._checked, self._rows("key = ?", key))]

    def with_serial(self, serial: int) -> Issued | None:
        return next(map(self._checked, self._rows("serial = ?", serial)[-1:]), None)

    def with_serials(self, serials: Iterable[int]) -> dict[int, Issued]:
        rows = self._rows("serial in (select value from json_each(?))", json.dumps([*serials]))
        return {issued.serial: issued for issued in map(self._checked, rows)}

    def was_invited(self, peer: Peer) -> bool:
        return any(is_an_invitations(issued.serial) for issued in self.of_node(peer))

    def newest(self) -> dict[str, Issued]:
        """Returns each node's newest, by its name."""
        return {issued.node: issued for issued in self}

    def add(self, certificates: Iterable[Issued]) -> None:
        place = "(select count(*) from certificates where role = ?1 and number = ?2)"
        self._store.for_each(
            f"insert into certificates values(?1, ?2, {place}, ?3, ?4, ?5, ?6, ?7, ?8, ?9)",
            map(_row_of, certificates),
        )

    def replace_those_of(self, peer: Peer, certificates: Iterable[Issued]) -> None:
        self._store.rows("delete from certificates where role = ? and number = ?", *peer)
        self.add(certificates)

    def prolong(self, due: Iterable[Issued], expires_at: float) -> None:
        """Moves their end. They keep their serial numbers, so the directory stays as it is."""
        self._store.for_each(
            "update certificates set expires_at = ?5, checksum = ?9 where serial = ?3 and key = ?4",
            (_row_of(msgspec.structs.replace(issued, expires_at=expires_at)) for issued in due),
        )

    def _rows(self, condition: str, *values: object, most: int = -1) -> list[Any]:
        sql = f"select * from certificates where {condition} order by role, number, place limit {most}"
        return self._store.rows(sql, *values)

    def _checked(self, row: tuple[Any, ...]) -> Issued:
        """With one wrong digit in a serial number, a revocation would miss."""
        role, number, _place, *fields, checksum = row
        if checksum != _checksum([role, number, *fields]):
            raise self._store.damaged("its list of certificates is damaged")
        return Issued(f"{role}-{number}", *fields)


def _row_of(issued: Issued) -> list[object]:
    serial, key, expires_at, *rest = msgspec.structs.astuple(issued)[1:]
    fields = [*parse_peer(issued.node), serial, key, float(expires_at), *rest]
    return [*fields, _checksum(fields)]


def _checksum(fields: list[object]) -> int:
    return zlib.crc32(msgspec.msgpack.encode(fields))
