"""Tables of devices hold each name once, and a row's `device` indexes them."""

import numpy as np

from hushgrid.market.units import Index

UNSTEERED = " (unsteered)"
"""This ends the name of a device while it is bid as fixed load, as when it is paused or silent."""
OPTED_OUT = "(opted out)"
"""A home that is paused or has opted out bids 0 kW under this name, so that it claims no event's credit."""


def shared_names(
    names: tuple[str, ...], others: tuple[str, ...], device: Index
) -> tuple[tuple[str, ...], Index]:
    """`names` with the `others` added. Also `device`, which indexed the others, made to index those."""
    codes = {name: code for code, name in enumerate(dict.fromkeys(names + others))}
    return tuple(codes), np.array([codes[name] for name in others], np.int32)[device]
