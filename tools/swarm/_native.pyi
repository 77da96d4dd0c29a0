"""native/module.c. A *seat* is a home's place in this process, from zero. `peers.py` numbers the peers."""

from hushgrid.market.units import Floats

FRAME: int
"""A whole frame has come in a session."""
PACKET: int
"""Any other packet has come from a peer: a step of a handshake, or a part of an unknown session."""
BEACON: int
"""It is from a server that the home has no session with, unless the home wants every one."""
OPENED: int
"""The TLS handshake is over."""
PONG: int
LOST: int
"""The connection has ended, and the data says why."""

def start(seats: int, broker_authority: bytes, /) -> None: ...
def lay_line(seat: int, number: int, delay_s: float, jitter_s: float, bits_s: float, /) -> None: ...
def poll(longest_s: float, /) -> list[tuple[int, int, int, bytes]]:
    """Sends what is due, and reads a few sockets. Returns each event's seat, kind, peer and data."""

def dial(seat: int, name: str, port: str, /) -> None:
    """Raises `OSError`."""

def want_every_beacon(seat: int, is_wanted: bool, /) -> None:
    """A home that does not is not quiet while a beacon's `rest_s` lasts."""

def write(seat: int, lines: bytes, /) -> None:
    """Writes to the broker itself, with no delay."""

def quiet_since(at: float, /) -> list[tuple[int, float]]:
    """Returns the seats whose brokers have not spoken or been dialled since then, and when they last did."""

def hang_up(seat: int, /) -> None: ...
def crash(seat: int, /) -> None:
    """Loses the sessions, and all that is under way. The socket stays open until `hang_up` or `dial`."""

def stall(seat: int, until: float, /) -> None: ...
def add_session(seat: int, peer: int, is_calling: bool, id: bytes, out: bytes, into: bytes, /) -> None: ...
def session_id(seat: int, peer: int, is_calling: bool, /) -> bytes | None: ...
def end_session(seat: int, peer: int, is_calling: bool, /) -> None: ...
def say(seat: int, peer: int, packet: bytes, /) -> None: ...
def send(seat: int, peer: int, frame: bytes, /) -> bool:
    """Returns whether there was a session to send it in."""

def keep_portable(is_wanted: bool, /) -> None:
    """Has it do without AVX-512, even where there is that."""

def bid(
    shape: tuple[int, int, bytes, bytes, bytes, bytes],
    plan: tuple[bytes, bytes, bytes],
    entry: bytes,
    proving_key: bytes,
    proof_secret: bytes,
    seal_key: bytes,
    edges: bytes,
    host: int,
    out: list[int],
    into: list[int],
    kw: Floats,
    /,
) -> tuple[bytes, bytes, bytes]:
    """Returns the proof, the salt and the hidden row. See `bidding.py`."""
