"""A home's rating, by the main fuse that the board knows it to have."""

import math
from functools import lru_cache

from hushgrid.services.home.first_file import parse_fuse


@lru_cache(maxsize=256)  # a sheet of a million members has a few
def rating_of_fuse(text: str) -> float:
    """Returns what a fuse such as 3x25 carries, rounded up to a whole kW. Raises `BadInput`."""
    return float(math.ceil(round(parse_fuse(text).total_kw, 6)))
