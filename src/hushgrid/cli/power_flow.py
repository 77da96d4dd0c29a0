"""Checks proposed envelopes with pandapower's power flow, and lowers those that overload a transformer.

It shows what adding up can't: losses, the larger current at a low voltage, and how a mesh shares its load.
"""

import copy
from typing import Any

import numpy as np
import pandapower

from hushgrid.cli.network_zones import TABLES, Transformer, zones_of
from hushgrid.cli.unsteered import Unsteered
from hushgrid.market.terms import LEAST_ENVELOPE_KW
from hushgrid.market.units import Floats, Ints

_AFTER_A_COLLAPSE = 0.8  # of the largest power, if the voltage collapses so that there is no flow to go by


class NoPowerFlow(Exception):
    """pandapower finds no flow in the network, whatever the envelopes."""


def signable_kw(room_kw: Floats) -> Floats:
    return np.maximum(np.floor(10 * room_kw) / 10, LEAST_ENVELOPE_KW)


class WorstCase:
    """The network while every home and all that nobody steers draw together, or with `sign` -1 give."""

    def __init__(self, network: Any, home_bus: Ints, sign: int) -> None:
        self._network, self._sign = copy.deepcopy(network), sign
        self._homes_behind: dict[Transformer, list[int]] = {}
        near_homes: set[int] = set()
        for zone in zones_of(network):
            homes = np.flatnonzero(np.isin(home_bus, zone.below))
            for transformer in zone.feeding:
                self._homes_behind.setdefault(transformer, []).extend(homes.tolist())
            if zone.feeding and len(homes):
                near_homes.update(zone.behind)
        Unsteered(network).put_peak_in(self._network, [*near_homes], sign)
        buses, self._load_of_home = np.unique(home_bus, return_inverse=True)
        self._loads = pandapower.create_loads(self._network, buses, 0.0)

    def lowered(
        self, limits_kw: Floats, sizes_kw: Floats, most_percent: float
    ) -> tuple[Floats, dict[Transformer, float]]:
        """Returns envelopes that fit, and the loading of each transformer that even the least overload."""
        while True:
            power_kw, lower_kw = np.minimum(limits_kw, sizes_kw), limits_kw.copy()
            percents = self._loadings(power_kw)
            overloaded = {each: at for each, at in (percents or {}).items() if at > most_percent}
            cuts = [(self._homes_behind.get(each, []), most_percent / at) for each, at in overloaded.items()]
            if percents is None:
                cuts = [([*range(len(power_kw))], _AFTER_A_COLLAPSE)]
            for homes, share in cuts:
                cap_kw = signable_kw(share * power_kw[homes].max(initial=0))
                lower_kw[homes] = np.minimum(lower_kw[homes], cap_kw)
            if (np.minimum(lower_kw, sizes_kw) < power_kw).any():
                limits_kw = lower_kw
            elif percents is None:
                raise NoPowerFlow(f"it does not converge, even at {LEAST_ENVELOPE_KW:g} kW a home")
            else:
                return limits_kw, overloaded

    def _loadings(self, power_kw: Floats) -> dict[Transformer, float] | None:
        """Returns each transformer's loading in percent, or None if the flow has no solution."""
        network = self._network
        network.load.loc[self._loads, "p_mw"] = self._sign * np.bincount(self._load_of_home, power_kw) / 1000
        try:
            pandapower.runpp(network, numba=False)
        except pandapower.LoadflowNotConverged:
            return None
        except Exception as error:  # pandapower raises many kinds
            raise NoPowerFlow(error) from error
        return {
            (table, int(index)): float(percent)
            for table in TABLES
            for index, percent in network[f"res_{table}"].loading_percent.items()
        }
