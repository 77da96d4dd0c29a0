"""What a pass's proofs, seals and masks are bound to. Every role works it out in this one way."""

from functools import lru_cache

from hushgrid.consensus.members import name_of_plan
from hushgrid.fleet.fleet import Fleet
from hushgrid.proof import Context
from hushgrid.protocol.messages import Announce

_context = lru_cache(maxsize=256)(Context)  # hosts that share a process hash it once


@lru_cache(maxsize=4)
def _shared(prices: tuple[float, ...]) -> tuple[float, ...]:
    """Returns an equal ladder. A small fleet's is the whole grid, and 256 copies would cost a home 16 MB."""
    return prices


def of_the_fleet(announce: Announce) -> Context:
    """Returns the context of a pass's seals and openings."""
    return Context(announce.digest, tuple(announce.probes), announce.token, b"")


def of_a_plan(announce: Announce, cell: Fleet, plan: int) -> Context:
    """Returns the context of one cell's proofs and masks. Its seals are those of the fleet's."""
    return _context(
        announce.digest, _shared(tuple(announce.probes)), announce.token, name_of_plan(cell, plan)
    )
