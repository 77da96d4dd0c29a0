"""What each device does in one interval."""

from collections.abc import Iterable
from dataclasses import dataclass, replace
from typing import Self

import msgspec
import numpy as np

from hushgrid.market.device_names import OPTED_OUT, shared_names
from hushgrid.market.units import Flags, Floats, Index, among

_KINDS = (np.int32, np.int32, np.float64, np.int32, np.bool_, np.float64)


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
    switched_off: tuple[int, ...] = ()
    """Generators that the operator has taken out. Their zero outranks their limits, and never expires."""
    imbalance_kw: float | None = None
    """The record's shortage, or below zero its surplus, if the host took part. It is not saved."""
    must_hold: tuple[int, ...] = ()
    """Generators for which that record has no step. It is not saved either."""
    choices_saved: int = 0
    """How often the owner's choices had been saved. Only the copy that the cell keeps has it."""

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        interval, record_hash, price, names, *rest = msgspec.msgpack.decode(data)
        columns, switched_off = rest[: len(_KINDS)], tuple(rest[len(_KINDS) :])
        arrays: list[np.ndarray] = [np.frombuffer(c, kind) for c, kind in zip(columns, _KINDS, strict=True)]
        agent, device, setpoint_kw, stale_for, expired, acted_at = arrays
        head = interval, record_hash, price, tuple(names)
        return cls(*head, agent, device, setpoint_kw, stale_for, expired, acted_at, switched_off)

    def to_bytes(self) -> bytes:
        head = [self.interval, self.hash, self.price, self.names]
        return msgspec.msgpack.encode([*head, *(c.tobytes() for c in self._columns), *self.switched_off])

    def as_saved(self) -> "Setpoints":
        """A copy in the types that `from_bytes` reads. Raises `ValueError` if it makes no sense."""
        columns: list[np.ndarray] = []
        for given, kind in zip(map(np.asarray, self._columns), _KINDS, strict=True):
            if given.shape != (len(self.agent),) or given.dtype.kind not in "biuf":
                raise ValueError("each column of the setpoints must have one number for each row")
            with np.errstate(invalid="ignore"):
                columns.append(given.astype(kind))
            if kind is not np.float64 and (columns[-1] != given).any():
                raise ValueError("`agent`, `device`, `stale_for` and `expired` must be whole numbers")
        saved = self._with_rows(tuple(map(str, self.names)), columns)
        if not (
            np.isfinite(saved.setpoint_kw) & (saved.device >= 0) & (saved.device < len(saved.names))
        ).all():
            raise ValueError("each `setpoint_kw` must be finite, and each `device` must index the `names`")
        names, device = shared_names((), saved.names, saved.device)
        if len(np.unique(saved.agent.astype(np.int64) * len(names) + device)) < len(device):
            raise ValueError("each device of an agent must have only one row")
        return replace(
            saved,
            names=names,
            device=device,
            interval=int(self.interval),
            hash=None if self.hash is None else str(self.hash),
            price=None if self.price is None else float(self.price),
            switched_off=tuple(map(int, self.switched_off)),
        )

    @property
    def has_fresh_rows(self) -> bool:
        return not self.stale_for.all()

    @property
    def were_followed(self) -> Flags:
        """Returns the rows that are fresh, and that their devices are known to have taken."""
        rows: Flags = (self.stale_for == 0) & ~np.isnan(self.acted_at)
        return rows

    @property
    def opted_out(self) -> Index:
        """Returns the agents whose fresh setpoints are for a bid that opted out of a peak event."""
        is_the_mark = np.array([name == OPTED_OUT for name in self.names], np.bool_)
        agents: Index = self.agent[is_the_mark[self.device] & (self.stale_for == 0)]
        return agents

    def select(self, rows: Flags) -> "Setpoints":
        return self._with_rows(self.names, (column[rows] for column in self._columns))

    def remembering(self, older: "Setpoints | None") -> "Setpoints":
        """With the older setpoints of agents that have none here. A missing bid must not erase them."""
        if older is None or not len(older.agent):
            return self
        kept = older.select(~among(older.agent, self.agent) & ~older.expired)
        return self.joined(replace(kept, stale_for=kept.stale_for + np.int32(self.interval - kept.interval)))

    def joined(self, other: "Setpoints") -> "Setpoints":
        """With the rows of other agents."""
        if not len(other.agent):
            return self
        names, device = shared_names(self.names, other.names, other.device)
        pairs = zip(self._columns, replace(other, device=device)._columns, strict=True)
        return self._with_rows(names, map(np.concatenate, pairs))

    def _with_rows(self, names: tuple[str, ...], columns: Iterable[np.ndarray]) -> "Setpoints":
        agent, device, setpoint_kw, stale_for, expired, acted_at = columns
        head, tail = (self.interval, self.hash, self.price, names), (self.switched_off, self.imbalance_kw)
        return Setpoints(*head, agent, device, setpoint_kw, stale_for, expired, acted_at, *tail)

    @property
    def _columns(self) -> tuple[np.ndarray, ...]:
        return self.agent, self.device, self.setpoint_kw, self.stale_for, self.expired, self.acted_at
