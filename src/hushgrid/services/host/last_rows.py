"""What a gateway's earlier `bids.csv` had, to tell what a later one has lost: checks, an end, or rows.

A file with neither checks nor an end that is cut at the end of a row looks sound. But it lacks the rows that
used to come last. A gateway may also drop those on purpose, so they are given up once a second file lacks
just the same.
"""

import zlib
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np

from hushgrid.market.bids import Bids
from hushgrid.market.units import Index, Ints
from hushgrid.system.files import replace_file

_COUNT_SHIFT, _AGENT_SHIFT = 21, 32
_NAMES = (1 << _COUNT_SHIFT) - 1


class _Kept(msgspec.Struct, frozen=True):
    keys: bytes = b""
    has_end: bool = False
    lost: bytes = b""
    lost_by: tuple[int, int] = (0, 0)
    """The inode and the time of the file that lacked those."""
    is_scattered: bool = False
    """Rows of other intervals came between them."""
    is_sealed: bool = False
    ends_early: bool = False
    """Later agents had no rows."""


class LastRows:
    def __init__(self, path: Path) -> None:
        self.path, self._kept = path, _Kept()

    @property
    def had_end(self) -> bool:
        return self._load().has_end

    @property
    def were_sealed(self) -> bool:
        return self._load().is_sealed

    @property
    def were_scattered(self) -> bool:
        return self._load().is_scattered

    @property
    def last_agent(self) -> int | None:
        """Returns the agent whose row came last, if a file has been taken as whole."""
        kept = self._load()
        keys = np.frombuffer(kept.keys, np.int64)
        return int(keys[-1] >> _AGENT_SHIFT) if len(keys) and not kept.ends_early else None

    def cut_off(self, bids: Bids, version: tuple[int, int]) -> Index:
        """The agents whose rows came after all that are still there."""
        kept = self._load()
        before = np.frombuffer(kept.keys, np.int64)
        lost = before[np.flatnonzero(np.isin(before, _keys(bids))).max(initial=-1) + 1 :]
        if lost.tobytes() != kept.lost:
            self._save(msgspec.structs.replace(kept, lost=lost.tobytes(), lost_by=version))
        elif version != kept.lost_by:
            lost = lost[:0]
        return np.unique(lost >> _AGENT_SHIFT).astype(np.int32)

    def keep(self, bids: Bids, has_end: bool, is_scattered: bool, ends_early: bool) -> None:
        self._save(_Kept(_keys(bids).tobytes(), has_end, is_scattered=is_scattered, ends_early=ends_early))

    def keep_sealed(self) -> None:
        self._save(_Kept(is_sealed=True))

    def _load(self) -> _Kept:
        """From the folder, so that it outlasts a restart, and a gateway can clear it."""
        try:
            kept = msgspec.msgpack.decode(self.path.read_bytes(), type=_Kept)
        except (OSError, msgspec.DecodeError):
            return self._kept
        return self._kept if len(kept.keys) % 8 or self._kept != _Kept() else kept

    def _save(self, kept: _Kept) -> None:
        """It stays in memory for as long as the folder won't take it."""
        if kept != self._load():
            self._kept = kept
            with suppress(OSError):
                replace_file(self.path, msgspec.msgpack.encode(kept), durable=False)
                self._kept = _Kept()


def _code(name: str) -> int:
    return zlib.crc32(name.encode(errors="replace")) & _NAMES


def _keys(bids: Bids) -> Ints:
    """For each row: its agent, how many rows its device had before it, and a hash of the device's name."""
    codes = np.array([_code(name) for name in bids.names], np.int64)
    keys = bids.agent.astype(np.int64) << _AGENT_SHIFT | codes[bids.device]
    order = np.argsort(keys, kind="stable")
    earlier = np.arange(len(keys)) - np.searchsorted(keys[order], keys[order])
    keys[order] |= np.minimum(earlier, (1 << _AGENT_SHIFT - _COUNT_SHIFT) - 1) << _COUNT_SHIFT
    return keys
