"""A *receipt* is a host's word that one of its agents has acted on a record. Members are paid by those.

It is a MAC under the key that the host shares with the auditor. So no concentrator can make one up, and
checking one takes a hash and no signature. Hosts that speak to the leader itself need none.

A cell's receipts travel as one *bundle*: runs of agents, and the XOR of their codes. That takes every code to
make, and the leader gets nothing by agent. Only if a bundle fails is the cell asked for them one by one.
"""

from collections.abc import Iterable
from functools import lru_cache
from hashlib import blake2s

import numpy as np

from hushgrid.fleet.fleet import runs_of_ascending
from hushgrid.market.units import Index, Ints
from hushgrid.protocol.agent_lists import Runs
from hushgrid.protocol.messages import Receipts

RECEIPT_BYTES = 8


def codes_of(seal_keys: Iterable[bytes], record_hash: str, agents: Index) -> bytes:
    """Returns the receipts of these agents, each under its host's key."""
    about = record_hash.encode()
    return b"".join(
        blake2s(b"%d %b" % (agent, about), digest_size=RECEIPT_BYTES, key=key, person=b"receipt1").digest()
        for agent, key in zip(agents.tolist(), seal_keys, strict=False)
    )


def unpack(receipts: Receipts) -> tuple[Index, Ints]:
    """Returns the agents and their codes, as far as there are both."""
    count = min(len(receipts.agents) // 4, len(receipts.codes) // RECEIPT_BYTES)
    return np.frombuffer(receipts.agents, np.int32, count), np.frombuffer(receipts.codes, np.int64, count)


@lru_cache(maxsize=64)  # a concentrator asks several times a second
def bundle(receipts: Receipts) -> Receipts:
    """A code of zero stands for none."""
    agents, codes = unpack(receipts)
    runs = runs_of_ascending(np.sort(agents[codes != 0]))
    return Receipts(bundled=runs.tobytes(), xor=int(np.bitwise_xor.reduce(codes)))


def bundled_in(receipts: Receipts) -> Runs:
    return np.sort(np.frombuffer(receipts.bundled, np.int32, len(receipts.bundled) // 8 * 2)).astype(np.int64)
