"""native/module.c. A *seat* is a home's place in this process, from zero. `peers.py` numbers the peers."""

from .views import CellView, ExcerptView, GraphView, Handicaps, PlanView, Rules, Shape

# The kinds of event that `Rules.hear` is given, after the seat and before a peer and some data.

FRAME: int
"""A frame has come that the module does not answer by itself."""
PACKET: int
"""Any other packet has come from a peer: a step of a handshake, or a part of an unknown session."""
BEACON: int
"""It is from a server that the home has no session with, unless the home wants every one."""
OPENED: int
"""The TLS handshake is over."""
PONG: int
LOST: int
"""The connection has ended, and the data says why."""
UNSENT: int
"""The home has a frame for a peer that it has no session with."""

# The process.

def use_huge_pages() -> None: ...
def start(seats: int, rules: Rules, /) -> None: ...
def play(longest_s: float, /) -> None:
    """Plays the homes for so long, or until one has had an event. An error in Python ends the process."""

def take_waits() -> tuple[bytes, bytes]:
    """Returns how many packets lay unread for each whole number of ms, and how many left so much too late."""

def keep_portable(is_wanted: bool, /) -> None:
    """Has it do without AVX-512, even where there is that."""

def tabulate(shape: Shape, /) -> None:
    """Makes the tables for a ladder's proofs, which would otherwise hold up the first pass."""

def view_cell(source: CellView, /) -> object:
    """Each of these four returns a handle."""

def view_graph(source: GraphView, /) -> object: ...
def view_plan(source: PlanView, /) -> object: ...
def view_excerpt(source: ExcerptView, /) -> object: ...

# A home's machine.

def install(seat: int, handicaps: Handicaps, certificate: bytes, head: object, /) -> None: ...
def give_keys(seat: int, keys: bytes, /) -> None: ...
def adopt(seat: int, cell: object, /) -> None: ...
def boot(seat: int, life: int, /) -> None: ...
def crash(seat: int, /) -> None:
    """Loses the sessions, and all that is under way. The socket stays open until `hang_up` or `dial`."""

def stalled_until(seat: int, /) -> float: ...
def until_saved_s(seat: int, /) -> float: ...

# Its connection.

def dial(seat: int, name: str, port: str, /) -> None:
    """Raises `OSError`."""

def want_every_beacon(seat: int, is_wanted: bool, /) -> None:
    """A home that does not is not quiet while a beacon's `rest_s` lasts."""

def write(seat: int, lines: bytes, /) -> None:
    """Writes to the broker itself, with no delay."""

def quiet_since(at: float, /) -> list[tuple[int, float]]:
    """Returns the seats whose brokers have not spoken or been dialled since then, and when they last did."""

def hang_up(seat: int, /) -> None: ...

# Its sessions.

def add_session(seat: int, peer: int, is_calling: bool, id: bytes, out: bytes, into: bytes, /) -> None: ...
def session_id(seat: int, peer: int, is_calling: bool, /) -> bytes | None: ...
def end_session(seat: int, peer: int, is_calling: bool, /) -> None: ...
def say(seat: int, peer: int, packet: bytes, /) -> None: ...
def seal(seat: int, peer: int, frame: bytes, /) -> bool:
    """Sends it with no fault. Returns whether there was a session to send it in."""

# Its messages.

def send(seat: int, peer: int, frame: bytes, /) -> None:
    """It is counted, and meets the scenario's faults."""

def hear(seat: int, peer: int, frame: bytes, /) -> None: ...
def standing(seat: int, server: int, /) -> bytes:
    """Returns the frame of an `Acted`."""

def last_seen(seat: int, /) -> tuple[ExcerptView | None, tuple[int, int, float]]:
    """Returns its newest record, and the interval, the number and the gate of its newest pass."""

def sign(seat: int, data: bytes, /) -> bytes: ...
