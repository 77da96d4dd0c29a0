"""The layout of a proof, and the prover's challenges. Each is a hash of all that came before it.

C, T1, T0    three points
s            7 bytes for each trial
tau          32 bytes
z            16 bytes for each root
"""

import hashlib

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms

from hushgrid.proof.curve import POINT_BYTES, SCALAR_BYTES, SPARE_ROOTS, TRIALS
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


def after_commitment(context: Context, member: Member, roots_per_probe: int, commitment: bytes) -> bytes:
    """Returns the hash that begins with g."""
    return _hash(b"C" + context.digest + member.entry + bytes([roots_per_probe]) + commitment)


def after_t1(state: bytes, t1: bytes) -> bytes:
    """Returns the hash that the picks are expanded from."""
    return _hash(b"1" + state + t1)


def picks_from(state: bytes, roots: int) -> bytes:
    chacha = Cipher(algorithms.ChaCha20(state, bytes(16)), None).encryptor()
    return chacha.update(bytes((roots + 7) // 8 * TRIALS))


def e_and_f(state: bytes, t0_and_sums: bytes) -> bytes:
    return _hash(b"0" + state + t0_and_sums)[:E_AND_F_BYTES]


def _hash(data: bytes) -> bytes:
    return hashlib.blake2b(data, digest_size=32).digest()
