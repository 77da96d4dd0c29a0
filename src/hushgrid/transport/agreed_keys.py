"""The key that the auditor shares with each host. Agreeing one takes 50 µs, so they are kept on its disk.

Each cell has a file, which is encrypted under the auditor's key. One that is missing, damaged or under
another key costs only the time to agree its keys again.
"""

import contextlib
import logging
import os
from pathlib import Path

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from hushgrid.fleet.directory.held import Cell
from hushgrid.fleet.exchange import KEY_BYTES, ExchangeKey, derive_key
from hushgrid.system.files import replace_file

FOLDER = "agreed-keys"
_NONCE_BYTES = 12

_ByHost = dict[int, tuple[bytes, bytes]]
"""The host's exchange key, and the seal key that was agreed with that."""

log = logging.getLogger(__name__)


class AgreedKeys:
    def __init__(self, data_dir: Path, exchange: ExchangeKey) -> None:
        self._folder = data_dir / FOLDER
        self._exchange = exchange
        self._cipher = AESGCM(derive_key(exchange.secret, b"hushgrid agreed keys 1"))
        self._last: tuple[Cell, _ByHost] | None = None

    def seal_key(self, cell: Cell, host: int) -> bytes:
        """`host` is one of the cell's, by its number in the whole fleet."""
        if self._last is None or self._last[0] is not cell:
            self._last = cell, self._read_or_agree(cell)
        _, seal_key = self._last[1][host]
        return seal_key

    def _read_or_agree(self, cell: Cell) -> _ByHost:
        path, listed = self._folder / f"cell-{cell.roll.number}", cell.keys.exchange_keys
        kept, keys = self._read(path), {}
        for place, host in enumerate(cell.roll.hosts.tolist()):
            public = listed[KEY_BYTES * place : KEY_BYTES * (place + 1)]
            is_kept = host in kept and kept[host][0] == public
            keys[host] = kept[host] if is_kept else (public, self._agree(public, host))
        if keys != kept:
            self._write(path, keys)
        return keys

    def _agree(self, public: bytes, host: int) -> bytes:
        """A host with no key gets one that only the auditor knows, or its homes could pad any set."""
        key = self._exchange.seal_key(public, host) or self._exchange.seal_key(self._exchange.public, host)
        assert key is not None
        return key

    def _read(self, path: Path) -> _ByHost:
        with contextlib.suppress(OSError, ValueError, InvalidTag):
            data = path.read_bytes()
            plain = self._cipher.decrypt(data[:_NONCE_BYTES], data[_NONCE_BYTES:], None)
            return msgspec.msgpack.decode(plain, type=_ByHost)
        return {}

    def _write(self, path: Path, keys: _ByHost) -> None:
        nonce = os.urandom(_NONCE_BYTES)
        data = nonce + self._cipher.encrypt(nonce, msgspec.msgpack.encode(keys), None)
        try:
            self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            replace_file(path, data, durable=False, private=True)
        except OSError as error:
            log.warning("can't keep agreed keys", extra={"fields": {"file": path, "error": str(error)}})
