"""The C in `native/`. Numbers are little-endian. A point is x and y, and a scalar is 32 bytes."""

Shape = tuple[bytes, int, int]
"""The generators' tables, the number of probes, and the roots for each probe."""
Witness = tuple[Shape, bytes, bytes] | tuple[Shape, bytes, bytes, int]
"""The shape, the roots, the random draws, and the most lanes that it may use."""
Claim = tuple[bytes, bytes, bytes, bytes, bytes, int]
"""A member's entry, its proof, g, the picks, e and f together, and a weight of 64 bits."""

def has_ifma() -> bool: ...
def point_kind(point: bytes, /) -> int:
    """Returns 0 for anything but the one encoding of a point, 1 for a point of small order, or else 2."""

def decompress(encoded: bytes, doublings: int, /) -> bytes | None:
    """Decodes a point as RFC 8032 does, and doubles it so many times."""

def tabulate(point: bytes, /) -> bytes: ...
def add_points(added: bytes, taken_off: bytes, /) -> bytes: ...
def public_sum(points: bytes, factors: bytes, portable: bool, /) -> bytes:
    """Adds up multiples in a time that depends on the factors, which are unsigned."""

def secret_sum(tables: bytes, factors: bytes, most_lanes: int = 8, /) -> bytes:
    """Adds up multiples in constant time. The factors are signed."""

def key_of(exchange_public: bytes, /) -> bytes | None: ...
def key_pair(base_table: bytes, exchange_secret: bytes, /) -> bytes:
    """Returns a member's private scalar and then its public point, in constant time."""

def add_rows(probes: int, rows: tuple[bytes, ...], added: int, /) -> bytes:
    """Adds the first `added` rows, and takes off the others."""

def weigh_rows(probes: int, rows: tuple[bytes, ...], weights: bytes, /) -> bytes:
    """Returns a scalar for each cell and the blinding: their sum under weights of 8 bytes, with no wrap."""

def draw_row(probes: int, random: bytes, bits: int, /) -> bytes: ...
def commit_row(shape: Shape, row: bytes, most_lanes: int = 8, /) -> bytes: ...
def commit_public(generators: bytes, row: bytes, cell_bytes: int, portable: bool, /) -> bytes:
    """Returns Com(row) in a time that depends on it. Its cells are signed and of 16 bytes, or scalars."""

def draw_scalars(random: bytes, /) -> bytes:
    """Returns a uniform scalar for each 64 bytes."""

def add_multiple(first: bytes, factor: bytes, second: bytes, /) -> bytes:
    """Returns `first + factor * second` modulo q, for two lists of scalars."""

def are_under_q(scalars: bytes, /) -> bool: ...
def round_bid(shape: Shape, rating: int, bid: bytes, /) -> bytes:
    """Returns the roots. The bid is an int64 for each probe, within the rating."""

def input_row(witness: Witness, rating: int, scale: int, /) -> bytes: ...
def commitment(witness: Witness, rating: int, /) -> bytes: ...
def t1(witness: Witness, g: bytes, /) -> bytes: ...
def t0_and_sums(witness: Witness, g: bytes, picks: bytes, /) -> bytes: ...
def answers(witness: Witness, e_and_f: bytes, key: bytes, /) -> bytes: ...
def residue(shape: Shape, claims: tuple[Claim, ...], portable: bool, /) -> tuple[bytes, bytes]:
    """Returns the weighted sum of the equations, and a flag for each proof that it left out as malformed."""
