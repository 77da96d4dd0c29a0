"""The homes' own keys, in a folder that the stand-ins share.

The first homes' keys are one table, by host. A home that joins later has a file, named by its exchange key.
"""

from pathlib import Path
from typing import NamedTuple, Self

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.fleet.directory import Directory
from hushgrid.fleet.exchange import KEY_BYTES, ExchangeKey
from hushgrid.proof.keys import key_pair
from hushgrid.system.forks import map_in_forks

_TABLE_FILE = "first.npy"


class HomeKeys(NamedTuple):
    signing: bytes
    signing_public: bytes
    exchange: bytes
    exchange_public: bytes
    proving: bytes
    seal: bytes
    """It is agreed from the home's side, with only the auditor's public key."""

    @classmethod
    def of(cls, key: Ed25519PrivateKey, host: int, auditors_key: bytes) -> Self:
        exchange = ExchangeKey(key)
        seal = exchange.seal_key(auditors_key, host)
        assert seal
        signing = key.private_bytes_raw(), key.public_key().public_bytes_raw()
        return cls(*signing, exchange.secret, exchange.public, key_pair(exchange.secret).private, seal)

    @property
    def signing_key(self) -> Ed25519PrivateKey:
        return Ed25519PrivateKey.from_private_bytes(self.signing)


class KeyFolder:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._table = np.asarray(np.load(folder / _TABLE_FILE, mmap_mode="r"))

    @classmethod
    def make(cls, folder: Path, homes: int, auditors_key: bytes) -> Self:
        def row(host: int) -> bytes:
            return b"".join(HomeKeys.of(Ed25519PrivateKey.generate(), host, auditors_key))

        folder.mkdir()
        keys = np.frombuffer(b"".join(map_in_forks(row, range(homes))), f"V{KEY_BYTES}")
        np.save(folder / _TABLE_FILE, keys.reshape(homes, -1))
        return cls(folder)

    def of_a_first_home(self, host: int) -> HomeKeys:
        return HomeKeys(*self._table[host].tolist())

    def of(self, host: int, directory: Directory) -> HomeKeys:
        if host < len(self._table):
            return self.of_a_first_home(host)
        key = (self._folder / directory.exchange_key(host).hex()).read_bytes()
        return HomeKeys.of(Ed25519PrivateKey.from_private_bytes(key), host, directory.auditor.exchange_key)

    def new_key(self) -> Ed25519PrivateKey:
        """Returns the key for a home that is about to join."""
        key = Ed25519PrivateKey.generate()
        (self._folder / ExchangeKey(key).public.hex()).write_bytes(key.private_bytes_raw())
        return key
