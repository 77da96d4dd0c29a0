"""Simulated nodes share a process, so a sum on the curve that several of them need is worked out once.

Both ends of an edge commit to its mask, and a story that is played again makes the same bids. These functions
depend on their arguments alone, so no node can tell.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache, lru_cache

from hushgrid.proof.curve import native

_PURE = "commit_row", "commit_public", "public_sum", "round_bid"
_KEPT = 2048  # of each. A row has up to 13 kB


@contextmanager
def sharing_sums() -> Iterator[None]:
    plain = {name: getattr(native, name) for name in _PURE}
    vars(native).update({name: _remembering(function) for name, function in plain.items()})
    try:
        yield
    finally:
        vars(native).update(plain)


@cache
def _remembering(function: Callable[..., bytes]) -> Callable[..., bytes]:
    return lru_cache(_KEPT)(function)
