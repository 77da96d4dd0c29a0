"""Agents that get round their own host's checks, claim a false power, and forge their proofs.

The host reads, checks and saves the true bid, and the lie is added where that bid is proved. A claim that is
within the member's rating gets a true proof. A host's homes are one member, with the sum of their ratings.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager
from unittest.mock import patch

import numpy as np

from hushgrid.market.units import Floats
from hushgrid.proof import UNITS_PER_KW, Context, Member, Proved, Row, commit_sealed
from hushgrid.proof.curve import SCALAR_BYTES
from hushgrid.proof.rows import CELL_BYTES
from hushgrid.protocol.device.jobs import ProveBids
from hushgrid.protocol.device.proving import ForEach, Prover, prove_bids
from hushgrid_testbed.emulated_proof import prove_openly
from hushgrid_testbed.faults.injection import lie_at


@contextmanager
def lying(liars: Collection[int], lie_kw: float) -> Iterator[Counter[int]]:
    """Makes these agents lie, if they run in this process. Any other agent here stays honest.

    It yields a count, by liar, of the false rows made so far.
    """
    lies, everyone = Counter[int](), frozenset(liars)

    def prove_false_bids(job: ProveBids, honest: Prover, for_each: ForEach = map) -> list[Proved]:
        def prove(context: Context, member: Member, secret: bytes, bid_kw: Floats, fresh: bytes) -> Proved:
            own = everyone.intersection(member.agents)
            lies.update(own)
            claim_kw = bid_kw + len(own) * lie_at(np.array(context.prices), lie_kw) if own else bid_kw
            prover = forge if own and np.abs(claim_kw).max() > member.rating_kw else honest
            return prover(context, member, secret, claim_kw, fresh)

        return prove_bids(job, prove, for_each)

    with patch("hushgrid.services.host.host.prove_bids", prove_false_bids):
        yield lies


def forge(context: Context, member: Member, secret: bytes, claim_kw: Floats, fresh: bytes) -> Proved:
    """Commits to any claim, and answers every challenge as for the nearest true one. It is a `Prover`.

    Its row matches its commitment, so only the check of the proof stands between the claim and the total.
    """
    true = prove_openly(context, member, secret, claim_kw, fresh).input
    claims = zip(claim_kw.tolist(), true.cells(), strict=True)
    excess = [(int(kw * UNITS_PER_KW) - cell) // member.scale for kw, cell in claims]
    proof = prove_openly(context, member, secret, claim_kw, fresh, commit_sealed(row_of(excess)).data).proof
    return Proved(proof, true + row_of(cell * member.scale for cell in excess))


def row_of(cells: Iterable[int]) -> Row:
    """Returns the row that has these cells, and no blinding."""
    return Row(
        b"".join(cell.to_bytes(CELL_BYTES, "little", signed=True) for cell in cells) + bytes(SCALAR_BYTES)
    )
