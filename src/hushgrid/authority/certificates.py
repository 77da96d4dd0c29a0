"""Every certificate that the authority has issued, and the questions that are asked of them."""

from collections.abc import Iterable, Iterator
from typing import Literal, Self

import msgspec
from cryptography import x509

from hushgrid.fleet.authority import counter_of, signed_at
from hushgrid.fleet.identity import holder_of, public_key


class Issued(msgspec.Struct, frozen=True, omit_defaults=True):
    node: str
    serial: int
    key: bytes
    expires_at: float
    exchange_key: bytes = b""
    """Left out if it is not known, so that checksums from before format 3 still hold."""
    signed_at: int = 0
    """Likewise, before format 8."""
    counter: int = 0
    """Likewise, if the certificate has none."""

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

    def __init__(self, issued: Iterable[Issued] = ()) -> None:
        self._issued = list(issued)
        self._indexes: dict[str, dict[object, list[Issued]]] = {}
        """By field. Each is made when it is first needed."""

    def __iter__(self) -> Iterator[Issued]:
        return iter(self._issued)

    def __len__(self) -> int:
        return len(self._issued)

    def of_node(self, name: str) -> list[Issued]:
        return self._having("node", name)

    def with_key(self, key: bytes) -> list[Issued]:
        return self._having("key", key)

    def with_serial(self, serial: int) -> Issued | None:
        return next(reversed(self._having("serial", serial)), None)

    def newest(self) -> dict[str, Issued]:
        """Returns each node's newest, by its name."""
        return {issued.node: issued for issued in self._issued}

    def add(self, issued: Issued, before: Issued | None = None) -> None:
        self._issued.insert(self._issued.index(before) if before else len(self._issued), issued)
        self._indexes.clear()

    def prolong(self, due: set[Issued], expires_at: float) -> None:
        """Moves the end of those that are `due`. They keep their serial numbers."""
        self._issued = [
            msgspec.structs.replace(issued, expires_at=expires_at) if issued in due else issued
            for issued in self._issued
        ]
        self._indexes.clear()

    def _having(self, field: Literal["node", "key", "serial"], value: object) -> list[Issued]:
        if field not in self._indexes:
            index = self._indexes[field] = {}
            for issued in self._issued:
                index.setdefault(getattr(issued, field), []).append(issued)
        return list(self._indexes[field].get(value, ()))
