"""The rows that hide an input: a mask for each edge, and a seal that only the auditor can take off."""

import hmac

from hushgrid.proof.curve import SCALAR_DRAW_BYTES, native, stream
from hushgrid.proof.rows import CELL_BYTES, Row
from hushgrid.proof.statement import Context, Member
from hushgrid.system.errors import Rejected

KEY_BYTES = 32
MASK_BITS = (106, 104, 102)
"""The size of a mask in each secret round. Each is a quarter of the last."""
SEAL_BITS = 100
"""A home's input has 64 bits, and 2^27 seals add up without wrapping."""


def edge_key(context: Context, seed: bytes, edge: int) -> bytes:
    """Returns an edge's key for one pass. It is shown if the other end is absent. The seed never is."""
    return hmac.digest(seed, b"edge" + context.digest + edge.to_bytes(8, "little"), "sha256")


def edge_mask(context: Context, key: bytes, secret_round: int) -> Row:
    """Returns the row that one end of an edge adds, and the other takes off. Rounds count from 0."""
    if len(key) != KEY_BYTES:
        raise Rejected("edge key of the wrong size")
    # The round is hashed too. Otherwise one key's masks would be shifted copies, with one blinding.
    return _expanded(
        hmac.digest(key, bytes([secret_round]), "sha256"), context.probes, MASK_BITS[secret_round]
    )


def seal(context: Context, member: Member, seal_key: bytes) -> Row:
    """Returns a member's seal, from the key that it shares with the auditor.

    It stays when the cell prepares again. It changes with the ladder and with the member's list of agents, or
    else an agent that had dropped out would be the difference of two sealed totals.
    """
    key = hmac.digest(seal_key, b"seal" + context.pass_digest + member.entry, "sha256")
    return _expanded(key, context.probes, SEAL_BITS)


def _expanded(key: bytes, probes: int, bits: int) -> Row:
    return Row(native.draw_row(probes, stream(key, CELL_BYTES * probes + SCALAR_DRAW_BYTES), bits))
