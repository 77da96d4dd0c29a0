"""Gets the proof ready as a node starts. So no pass waits for its tables, or finds its module missing."""

from hushgrid.market.price_grid import price_grid
from hushgrid.market.units import Limits
from hushgrid.proof import NativeMissing, curve
from hushgrid.system.errors import BadInput


def make_proof_tables(limits: Limits) -> None:
    """Makes the table of each generator that any ladder needs. Raises `BadInput` if it can't."""
    try:
        curve.shape(len(price_grid(limits)), 2)
    except NativeMissing as error:
        raise BadInput(str(error)) from error
    curve.shape.cache_clear()  # that was a second copy of them all, which few nodes will need
