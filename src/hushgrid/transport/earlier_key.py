"""What a replica keeps of the auditor's key before this one, to end a pass that was opened under that.

It can sign nothing with it, and deletes it after an hour, since it would open whatever was sealed before.
"""

import contextlib
import time
from pathlib import Path
from typing import NamedTuple, Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from hushgrid.fleet.exchange import KEY_BYTES, ExchangeKey, derive_key
from hushgrid.system.kept_file import KeptFile

_FILE = "earlier-seals.key"
_KEPT_S = 3600.0


class SealSecrets(NamedTuple):
    exchange: ExchangeKey
    blur_key: bytes

    @classmethod
    def of(cls, key: Ed25519PrivateKey) -> Self:
        return cls(ExchangeKey(key), derive_key(key.private_bytes_raw(), b"hushgrid blur key 1"))


class EarlierKey:
    def __init__(self, data_dir: Path) -> None:
        self._path = data_dir / _FILE
        self._file = KeptFile(self._path, private=True)
        self.secrets: SealSecrets | None = None
        self._kept_at = 0.0
        data = self._file.load(Path.read_bytes) or b""
        if len(data) == 2 * KEY_BYTES:
            self.secrets = SealSecrets(ExchangeKey(data[:KEY_BYTES]), data[KEY_BYTES:])
            self._kept_at = self._path.stat().st_mtime

    def keep(self, secrets: SealSecrets) -> None:
        self.secrets = secrets
        self._kept_at = time.time()
        self._file.save(secrets.exchange.secret + secrets.blur_key)

    def forget_if_old(self) -> None:
        if self.secrets and abs(time.time() - self._kept_at) > _KEPT_S:
            self.secrets = None
            with contextlib.suppress(OSError):
                self._path.unlink()
