"""The `setpoints.csv` that a host leaves in a gateway's folder, and reads back after a restart."""

import csv
import io
import os
import time
from pathlib import Path

import numpy as np

from hushgrid.market.setpoints import Setpoints
from hushgrid.market.timetable import Timetable
from hushgrid.system.files import replace_file, sync

SETPOINTS_FILE = "setpoints.csv"

_COLUMNS = (
    "interval",
    "agent",
    "device",
    "setpoint_kw",
    "stale_for",
    "expired",
    "price",
    "hash",
    "fresh_until",
    "imbalance_kw",
    "switched_off",
)


class _TooLate(TimeoutError):
    """Rows that were fresh when their writing began are so no longer."""


class SetpointsFile:
    def __init__(self, folder: Path, timetable: Timetable) -> None:
        self._path = folder / SETPOINTS_FILE
        self._timetable = timetable

    def write(self, setpoints: Setpoints) -> None:
        text = io.StringIO()
        writer = csv.writer(text, lineterminator="\n")
        writer.writerow(_COLUMNS)
        gate_at = self._timetable.gate_at(setpoints.interval)
        fresh_until = round((time.time() if gate_at is None else gate_at) + self._timetable.fresh_for_s, 3)
        columns = (
            setpoints.agent,
            setpoints.device,
            setpoints.setpoint_kw,
            setpoints.stale_for,
            setpoints.expired,
        )
        writer.writerows(
            (
                setpoints.interval,
                agent,
                setpoints.names[device],
                kw,
                stale_for,
                int(expired),
                setpoints.price,
                setpoints.hash,
                None if stale_for else fresh_until,
                setpoints.imbalance_kw,
                int(agent in setpoints.switched_off),
            )
            for agent, device, kw, stale_for, expired in zip(
                *(column.tolist() for column in columns), strict=True
            )
        )
        path, data = self._path, text.getvalue().encode()
        offered_at = setpoints.acted_at.max(initial=0.0) or time.time()  # on a large host, well before now
        began_fresh = not setpoints.stale_for.all() and offered_at <= fresh_until

        def still_fresh() -> None:
            if began_fresh and time.time() > fresh_until:
                raise _TooLate(f"{path}: the disk is so slow that the setpoints' time ran out")

        try:
            replace_file(path, data, last_check=still_fresh)
        except _TooLate:
            raise  # and the host offers them again, marked stale
        except OSError:  # no rows are better than old ones that say fresh, and this may free the space
            _withdraw(path)
            replace_file(path, data, last_check=still_fresh)

    def read(self) -> Setpoints | None:
        """Read back from the file. Raises `ValueError` if that is not as a host left it."""
        path = self._path
        try:
            text, written_at = path.read_text(), path.stat().st_mtime
        except FileNotFoundError:
            return None
        if not (rows := list(csv.reader(io.StringIO(text)))[1:]):
            return None
        interval, agent, name, kw, stale_for, expired, price, record_hash, *rest = zip(*rows, strict=True)
        flags = zip(agent, rest[2], strict=True) if len(rest) > 2 else ()  # earlier releases wrote none
        setpoint_kw = np.array(kw, np.float64)
        if not text.endswith("\n") or len({*interval}) > 1 or not np.isfinite(setpoint_kw).all():
            raise ValueError(f"{SETPOINTS_FILE} has been altered")
        names, device = np.unique(name, return_inverse=True)
        return Setpoints(
            int(interval[0]),
            record_hash[0] or None,
            float(price[0]) if price[0] else None,
            tuple(names.tolist()),
            np.array(agent, np.int32),
            device.astype(np.int32),
            setpoint_kw,
            np.array(stale_for, np.int32),
            np.array(expired, np.int32) > 0,
            np.full(len(rows), written_at),
            tuple(sorted({int(number) for number, is_out in flags if is_out == "1"})),
        )


def _withdraw(path: Path) -> None:
    try:
        path.unlink(missing_ok=True)
    except PermissionError:  # of the folder
        os.truncate(path, 0)
    sync(path.parent)
