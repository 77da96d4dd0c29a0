"""The proof that a member's committed bid falls with the price and is within its rating. No I/O.

    proved = prove(context, member, secret, bid_kw, fresh)       a member
    row = proved.input + seal(...) + edge_mask(...) - ...
    verdict = verify(context, [(member, proved.proof), ...])     a concentrator; the auditor has `verify_all`
    commit(total) == sum_of_inputs(verdict.inputs, numbers) + S  where S = commit(sum of seals)

If that equation fails, `false_rows` finds the liar. `open_columns` shows a total at the record's prices.
A peer's malformed bytes or set raise `Rejected`, and a caller's mistake `ValueError`.
docs/proof.md has the format.
"""

from hushgrid.proof.blame import false_rows
from hushgrid.proof.curve import NativeMissing
from hushgrid.proof.keys import key_of
from hushgrid.proof.masks import edge_key, edge_mask, seal
from hushgrid.proof.opening import open_columns, opened_values
from hushgrid.proof.prover import Proved, prove
from hushgrid.proof.rows import Commitment, Row, commit, commit_sealed
from hushgrid.proof.statement import MAX_PROBES, UNITS_PER_KW, Context, Member
from hushgrid.proof.verifier import Verdict, sum_of_inputs, verify, verify_all

__all__ = [
    "MAX_PROBES",
    "UNITS_PER_KW",
    "Commitment",
    "Context",
    "Member",
    "NativeMissing",
    "Proved",
    "Row",
    "Verdict",
    "commit",
    "commit_sealed",
    "edge_key",
    "edge_mask",
    "false_rows",
    "key_of",
    "open_columns",
    "opened_values",
    "prove",
    "seal",
    "sum_of_inputs",
    "verify",
    "verify_all",
]
