"""A coordinator's short calls to the auditor's replicas, each with one frame and one answer.

They go beside its link, which they do not replace. So its console can call too, even while it is paused.
A call has one byte before its TLS handshake, as one for a worker has: see `handed_callers`.
"""

import asyncio
import socket
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from queue import Empty, SimpleQueue
from time import monotonic
from typing import BinaryIO

from hushgrid.fleet.directory import Directory
from hushgrid.fleet.identity import Identity, read_credential
from hushgrid.fleet.names import Peer, peer_name
from hushgrid.system import tcp
from hushgrid.system.errors import BadInput
from hushgrid.transport.config import NodeConfig
from hushgrid.transport.framing import HEADER_BYTES, pieces
from hushgrid.transport.peers import objection

FIRST_BYTE = b"\x01"
MOST_BYTES = 8 << 20


class Deposits:
    """It may be shared between threads."""

    def __init__(
        self, config: NodeConfig, identity: Callable[[], Identity], directory: Callable[[], Directory]
    ) -> None:
        self._config = config
        self._identity = identity
        self._directory = directory
        self._owed_since: dict[Peer, float] = {}
        """By replica: when it was first called since its last answer."""

    def replicas(self) -> dict[Peer, str]:
        """Returns the address at which this node reaches each."""
        listed = {Peer("auditor", n): at for n, at in enumerate(self._directory().addresses("auditor")) if at}
        return {peer: self._config.dial.get(peer_name(peer), at) for peer, at in listed.items()}

    def answers_to(self, frame: bytes, within_s: float) -> Iterator[bytes]:
        """Calls every replica at once, and yields the answers that come in time.

        Once one has answered, another's time counts from the first call that it has left unanswered.
        So a replica that has fallen silent does not hold up every gate.
        """
        answers: SimpleQueue[tuple[Peer, bytes | None]] = SimpleQueue()
        replicas, called_at, has_an_answer = self.replicas(), monotonic(), False
        awaited = {peer: self._owed_since.setdefault(peer, called_at) for peer in replicas}

        def call(peer: Peer) -> None:
            answer = None
            with suppress(OSError, ValueError, BadInput):
                answer = self._call(peer, replicas[peer], frame)
                self._owed_since.pop(peer, None)
            answers.put((peer, answer))

        for peer in replicas:
            threading.Thread(target=call, args=(peer,), name="deposit", daemon=True).start()
        with suppress(Empty):
            while awaited:
                since = max(awaited.values()) if has_an_answer else called_at
                peer, answer = answers.get(timeout=max(0.0, since + within_s - monotonic()))
                del awaited[peer]
                if answer is not None:
                    has_an_answer = True
                    yield answer

    @contextmanager
    def _connected(self, address: str) -> Iterator[socket.socket]:
        with asyncio.run(tcp.connect(address)) as plain:
            tcp.tune(plain, self._config.limits.silence_s)
            plain.settimeout(self._config.limits.handshake_s)
            yield plain

    def _call(self, peer: Peer, address: str, frame: bytes) -> bytes:
        context = self._identity().dialling
        with self._connected(address) as plain:
            plain.sendall(FIRST_BYTE)
            with context.wrap_socket(plain) as sealed, sealed.makefile("rb") as stream:
                credential = read_credential(sealed.getpeercert() or {})
                if credential.peer != peer or objection(self._directory(), credential):
                    raise ValueError(f"{peer_name(peer)} is not at {address}")
                _frame_from(stream)  # the welcome
                sealed.sendall(b"".join(pieces(frame)))
                return _frame_from(stream)


def _frame_from(stream: BinaryIO) -> bytes:
    header = stream.read(HEADER_BYTES)
    frame = stream.read(min(int.from_bytes(header), MOST_BYTES))
    if header != len(frame).to_bytes(HEADER_BYTES):
        raise ValueError("the frame is cut short, or too long")
    return frame
