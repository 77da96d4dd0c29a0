"""The seeds of each preparation, from the messages that sent them and the renewals since."""

from collections.abc import Callable, Iterable
from functools import lru_cache
from typing import NamedTuple

from hushgrid.consensus.masks import hash_of, next_seed
from hushgrid.protocol import messages as m
from hushgrid_testbed.transcripts.recorder import Entry

Log = Callable[[int], Iterable[Entry]]
"""It gives all that any node logged about one `Entry.subject`."""


class Traced(NamedTuple):
    seed: bytes
    first: bytes
    """The seed that was sent, which this one is or follows from."""


class SeedBook:
    """Ask it about plans in their order, since whoever is shown a seed has all that follow from it."""

    def __init__(self, log: Log) -> None:
        self.shown: set[bytes] = set()
        """By their `first`."""
        self.of = lru_cache(maxsize=64)(self._trace)
        self._log = log

    def _trace(self, preparation: int) -> dict[bytes, Traced]:
        """Returns them by their hashes. It leaves out those that nobody went on with."""
        sent = [entry.message for entry in self._log(preparation) if entry.sent]
        seeds = [Traced(each.seed, each.seed) for each in sent if isinstance(each, m.Seed)]
        for last in {each.follows for each in sent if isinstance(each, m.Prepare) and each.follows}:
            seeds += [Traced(next_seed(seed, preparation), first) for seed, first in self.of(last).values()]
        readies = (each for each in sent if isinstance(each, m.Ready))
        held = {digest for each in readies for digest in (*each.sent.values(), *each.heard.values())}
        return {digest: each for each in seeds if (digest := hash_of(each.seed)) in held}
