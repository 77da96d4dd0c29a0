"""The power in a pandapower network that nobody steers, from each of its tables of loads and plants.

Peaks need not coincide, so what is given never makes room for what is drawn, or the reverse. A transformer
is full once one of its phases is.
"""

import math
from collections.abc import Callable
from typing import Any

import numpy as np
import pandapower

from hushgrid.system.errors import BadInput

_BRANCHES = ("line", "trafo", "trafo3w", "impedance", "switch")
"""These only carry power."""


def _balanced(power_mva: Any) -> Any:
    return np.repeat(np.asarray(power_mva, complex)[:, None] / 3, 3, axis=1)


def _scaled(rows: Any) -> Any:
    return _balanced((rows.p_mw + 1j * rows.q_mvar) * rows.scaling)


def _by_phase(rows: Any) -> Any:
    phases = [(rows[f"p_{phase}_mw"] + 1j * rows[f"q_{phase}_mvar"]) * rows.scaling for phase in "abc"]
    return np.array(phases, complex).T


def _motor(rows: Any) -> Any:
    power_mw = rows.pn_mech_mw * rows.loading_percent / rows.efficiency_percent * rows.scaling
    return _balanced(power_mw * (1 + 1j * np.tan(np.arccos(rows.cos_phi))))


def _ward(rows: Any) -> Any:
    return _balanced(rows.ps_mw + rows.pz_mw + 1j * (rows.qs_mvar + rows.qz_mvar))


def _storage(sign: int, limit: str) -> Callable[[Any], Any]:
    """A store may run either way: up to its limit if it has one, and otherwise as hard as it runs now."""

    def power_mva(rows: Any) -> Any:
        now_mw = rows.p_mw * rows.scaling
        most_mw = (sign * rows[limit].astype(float)).fillna(now_mw.abs()) if limit in rows else now_mw.abs()
        return _balanced(
            sign * np.maximum(most_mw, sign * now_mw).clip(lower=0) + 1j * rows.q_mvar * rows.scaling
        )

    return power_mva


_DRAWN_MVA: list[tuple[str, Callable[[Any], Any]]] = [
    ("load", _scaled),
    ("sgen", lambda rows: -_scaled(rows)),
    ("gen", lambda rows: -_balanced(rows.p_mw * rows.scaling)),
    ("asymmetric_load", _by_phase),
    ("asymmetric_sgen", lambda rows: -_by_phase(rows)),
    ("motor", _motor),
    ("storage", _storage(+1, "max_p_mw")),
    ("storage", _storage(-1, "min_p_mw")),
    ("ward", _ward),
    ("xward", _ward),
    ("shunt", lambda rows: _balanced((rows.p_mw + 1j * rows.q_mvar) * rows.step)),
]
"""For each table, the complex power that its rows draw on each of three phases."""


class Unsteered:
    def __init__(self, network: Any) -> None:
        self._tables = {
            name: table[table.in_service.astype(bool)] if "in_service" in table else table
            for name, table in network.items()
            if hasattr(table, "columns") and len(table) and not name.startswith(("_", "res_"))
        }

    def rooms_kw(self, buses: list[int], usable_kva: float) -> tuple[float, float]:
        """Returns how much more may be drawn, and how much more given, through what feeds these buses."""
        self._refuse_unknown(buses)
        drawn_kva = np.concatenate(
            [np.zeros((0, 3)), *(self._drawn_kva(buses, *each) for each in _DRAWN_MVA)]
        )
        return _room_kw(usable_kva, drawn_kva), _room_kw(usable_kva, -drawn_kva)

    def put_peak_in(self, network: Any, buses: list[int], sign: int) -> None:
        """Leaves at these buses of a copy of the network only what draws, or with `sign` -1 what gives."""
        loads = []
        for name, power_mva in _DRAWN_MVA:
            if len(drawn_kva := self._drawn_kva(buses, name, power_mva)):
                at = self._tables[name].bus[self._tables[name].bus.isin(buses)]
                network[name].loc[at.index, "in_service"] = False
                loads.append((at.tolist(), np.where(sign * drawn_kva.real >= 0, drawn_kva, 0).sum(axis=1)))
        for at, peak_kva in loads:
            pandapower.create_loads(network, at, peak_kva.real / 1000, peak_kva.imag / 1000)

    def _drawn_kva(self, buses: list[int], name: str, power_mva: Callable[[Any], Any]) -> Any:
        if name not in self._tables:
            return np.zeros((0, 3))
        rows = self._tables[name][self._tables[name].bus.isin(buses)]
        with np.errstate(invalid="ignore"):
            drawn_kva = 1000 * power_mva(rows)
        for index in rows.index[~np.isfinite(drawn_kva).all(axis=1)]:
            raise BadInput(
                f"{name} {index}: its power is not a number. Give it one, or take it out of service"
            )
        return drawn_kva

    def _refuse_unknown(self, buses: list[int]) -> None:
        for name in self._tables.keys() - dict(_DRAWN_MVA).keys() - set(_BRANCHES):
            table = self._tables[name]
            at_buses = table[[column for column in table if str(column).split("_")[-1] == "bus"]].isin(buses)
            for index in table.index[at_buses.any(axis=1)]:
                raise BadInput(
                    f"{name} {index} is behind a transformer of homes, and its power there can't be told. "
                    "Model it as a load or an sgen at its peak, or take it out of service"
                )


def _room_kw(usable_kva: float, drawn_kva: Any) -> float:
    """Returns the room on the fullest phase, times three. Purely reactive power may be on or off."""
    peak_kva = np.where(drawn_kva.real > 0, drawn_kva, 0).sum(axis=0)
    reactive_kvar = np.where(drawn_kva.real == 0, drawn_kva.imag, 0)
    extremes_kvar = (
        peak_kva.imag + side.sum(axis=0) for side in (reactive_kvar.clip(min=0), reactive_kvar.clip(max=0))
    )
    most_kvar = np.maximum(*map(np.abs, extremes_kvar))
    rooms_kw: list[float] = [
        math.sqrt(max(usable_kva**2 - (3 * kvar) ** 2, 0.0)) - 3 * kw
        for kw, kvar in zip(peak_kva.real.tolist(), most_kvar.tolist(), strict=True)
    ]
    return min(rooms_kw)
