"""The layout of a proof, and its challenges. Each is a hash of all that came before it.

C, T1, T0    three points
s            7 bytes for each trial
tau          32 bytes
z            16 bytes for each root
"""

from hashlib import sha256

from hushgrid.proof.curve import POINT_BYTES, SCALAR_BYTES, SPARE_ROOTS, TRIALS, stream
from hushgrid.proof.statement import Context, Member

S_BYTES = 7
Z_BYTES = 16
G_BYTES = 31  # never shorten g: it must outweigh roots that are chosen after it
E_AND_F_BYTES = 20
T1_AT = POINT_BYTES
T0_AT = T1_AT + POINT_BYTES
S_AT = T0_AT + POINT_BYTES
TAU_AT = S_AT + TRIALS * S_BYTES
Z_AT = TAU_AT + SCALAR_BYTES


def roots_in(probes: int, roots_per_probe: int) -> int:
    return probes * roots_per_probe + SPARE_ROOTS


def proof_bytes(probes: int, roots_per_probe: int) -> int:
    return Z_AT + Z_BYTES * roots_in(probes, roots_per_probe)


def after_commitment(context: Context, member: Member, commitment: bytes) -> bytes:
    """Returns the hash that begins with g."""
    return sha256(b"C" + context.digest + member.entry + commitment).digest()


def after_t1(state: bytes, t1: bytes) -> bytes:
    """Returns the hash that the picks are expanded from."""
    return sha256(b"1" + state + t1).digest()


def picks_from(state: bytes, roots: int) -> bytes:
    return stream(state, (roots + 7) // 8 * TRIALS)


def e_and_f(state: bytes, t0_and_sums: bytes) -> bytes:
    return sha256(b"0" + state + t0_and_sums).digest()[:E_AND_F_BYTES]


def challenges(context: Context, member: Member, proof: bytes, roots: int) -> tuple[bytes, bytes, bytes]:
    """Returns a finished proof's g, its picks, and its e and f."""
    first = after_commitment(context, member, proof[:T1_AT])
    second = after_t1(first, proof[T1_AT:T0_AT])
    return first[:G_BYTES], picks_from(second, roots), e_and_f(second, proof[T0_AT:TAU_AT])
