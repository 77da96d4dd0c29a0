"""The copy of a host's newest setpoints that its cell keeps, in case the host's disk is lost.

It is encrypted under a key that only the host can derive, and padded to a size that follows from how many
agents the host has. So the cell learns nothing from it, and can do no more than withhold it or return an
older one. Which devices are unsteered is kept as a bit for each, since their longer names would show
in its size. The padding ends with a count of the owner's choices, by which a box notices an old disk.
"""

import math
from collections.abc import Iterator
from dataclasses import replace
from itertools import accumulate

import msgspec
import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from hushgrid.fleet.exchange import derive_key, next_secret
from hushgrid.market.device_names import UNSTEERED, shared_names
from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.cell.copies import copy_sizes
from hushgrid.protocol.step import Context
from hushgrid.protocol.world import Membership

_PURPOSE = b"hushgrid copy of the setpoints"
_NONCE_BYTES = 12
_TAG_BYTES = 16
_LENGTH_BYTES = 4
_COUNT_BYTES = 8
_OLDEST_BACKUP_DAYS = 732


class SetpointsCopy:
    def __init__(self, context: Context, membership: Membership, timetable: Timetable) -> None:
        self._context = context
        self._membership = membership
        self._timetable = timetable
        self._chain = msgspec.msgpack.encode([timetable.first_gate_at, timetable.period_s])
        self._key: tuple[bytes, bytes] | None = None
        """The certificate under which it was derived, and the key."""

    def sealed(self, setpoints: Setpoints, agents: int) -> bytes:
        """Returns the copy for a host of so many agents. It is empty if no cell would keep so much."""
        plain, marks = _unmarked(setpoints)
        data = plain.to_bytes()
        spare = _NONCE_BYTES + _TAG_BYTES + _LENGTH_BYTES
        size = next((size for size in copy_sizes(agents) if size >= spare + len(data) + len(marks)), None)
        if size is None:
            return b""
        nonce = self._context.entropy(_NONCE_BYTES)
        room = size - spare - len(data) - len(marks)
        padding = setpoints.choices_saved.to_bytes(room) if room >= _COUNT_BYTES else bytes(room)
        padded = len(data).to_bytes(_LENGTH_BYTES) + data + marks + padding
        gate_at = self._timetable.gate_at(setpoints.interval) or 0.0  # the host's own clock may be wrong
        secret, *_ = *self._membership.daily_secrets(gate_at), b""
        return nonce + self._cipher(secret).encrypt(nonce, padded, self._chain)

    def opened(self, copy: bytes) -> Setpoints | None:
        """Returns None unless this host sealed it, on this chain and under its present key."""
        for cipher in map(self._cipher, self._secrets_to_try()):
            try:
                padded = cipher.decrypt(copy[:_NONCE_BYTES], copy[_NONCE_BYTES:], self._chain)
            except (InvalidTag, ValueError):
                continue
            end = _LENGTH_BYTES + int.from_bytes(padded[:_LENGTH_BYTES])
            setpoints = Setpoints.from_bytes(padded[_LENGTH_BYTES:end])
            padding = padded[end + math.ceil(len(setpoints.device) / 8) :]
            count = int.from_bytes(padding[-_COUNT_BYTES:])
            return replace(_marked(setpoints, padded[end:]), choices_saved=count)
        return None

    def _secrets_to_try(self) -> Iterator[bytes]:
        """Yields none, and then each from the oldest that the host has, which may be a backup's."""
        yield b""
        if kept := self._membership.daily_secrets(0.0):
            yield from accumulate(
                range(_OLDEST_BACKUP_DAYS), lambda last, _: next_secret(last), initial=kept[-1]
            )

    def _cipher(self, secret: bytes) -> AESGCM:
        """An Ed25519 signature is the same each time, so one that is never sent is a secret of the key's."""
        certificate = self._membership.certificate
        if self._key is None or self._key[0] != certificate:
            self._key = certificate, derive_key(self._membership.sign(_PURPOSE), _PURPOSE)
        return AESGCM(derive_key(self._key[1] + secret, _PURPOSE) if secret else self._key[1])


def _unmarked(setpoints: Setpoints) -> tuple[Setpoints, bytes]:
    """Returns the setpoints under their devices' usual names, and a bit for each row that had the mark."""
    has_mark = np.array([name.endswith(UNSTEERED) for name in setpoints.names], np.bool_)
    usual = tuple(name.removesuffix(UNSTEERED) for name in setpoints.names)
    names, device = shared_names((), usual, setpoints.device)
    return replace(setpoints, names=names, device=device), np.packbits(has_mark[setpoints.device]).tobytes()


def _marked(setpoints: Setpoints, marks: bytes) -> Setpoints:
    """Undoes `_unmarked`. Bits that are missing count as zeros."""
    bits = np.unpackbits(np.frombuffer(marks + b"\0", np.uint8), count=len(setpoints.device))
    rows = np.flatnonzero(bits)
    marked = tuple(setpoints.names[device] + UNSTEERED for device in setpoints.device[rows])
    device = setpoints.device.copy()
    names, device[rows] = shared_names(setpoints.names, marked, np.arange(len(rows), dtype=np.int32))
    return replace(setpoints, names=names, device=device)
