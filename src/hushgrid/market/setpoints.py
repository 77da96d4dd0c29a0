"""What each device does in one interval."""

from dataclasses import dataclass, replace
from typing import Self

import msgspec
import numpy as np

from hushgrid.market.device_names import shared_names
from hushgrid.market.units import Flags, Floats, Index


@dataclass(frozen=True, eq=False)
class Setpoints:
    """One row for each device. `device` indexes `names`."""

    interval: int
    hash: str | None
    """Of the record. None when no record came in time, and the devices marked themselves stale."""
    price: float | None
    names: tuple[str, ...]
    agent: Index
    device: Index
    setpoint_kw: Floats
    stale_for: Index
    """How many intervals in a row the device has gone without a fresh setpoint. Zero is fresh."""
    expired: Flags
    """It has no setpoint to hold, so runs on its own default: the power nearest zero within its limits."""
    acted_at: Floats
    """Unix seconds. NaN where the device came back too late to act."""

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        interval, record_hash, price, names, *columns = msgspec.msgpack.decode(data)
        kinds = (np.int32, np.int32, np.float64, np.int32, np.bool_, np.float64)
        arrays: list[np.ndarray] = [np.frombuffer(c, kind) for c, kind in zip(columns, kinds, strict=True)]
        return cls(interval, record_hash, price, tuple(names), *arrays)

    def to_bytes(self) -> bytes:
        head = [self.interval, self.hash, self.price, self.names]
        return msgspec.msgpack.encode(head + [column.tobytes() for column in self._columns])

    def select(self, rows: Flags) -> "Setpoints":
        return Setpoints(self.interval, self.hash, self.price, self.names, *(c[rows] for c in self._columns))

    def remembering(self, older: "Setpoints | None") -> "Setpoints":
        """With the older setpoints of agents that have none here. A missing bid must not erase them."""
        if older is None:
            return self
        kept = older.select(~np.isin(older.agent, self.agent) & ~older.expired)
        if not len(kept.agent):
            return self
        names, device = shared_names(self.names, kept.names, kept.device)
        stale_for = kept.stale_for + np.int32(self.interval - kept.interval)
        aged = replace(kept, device=device, stale_for=stale_for)
        columns = (np.concatenate(pair) for pair in zip(self._columns, aged._columns, strict=True))
        return Setpoints(self.interval, self.hash, self.price, names, *columns)

    @property
    def _columns(self) -> tuple[np.ndarray, ...]:
        return self.agent, self.device, self.setpoint_kw, self.stale_for, self.expired, self.acted_at
