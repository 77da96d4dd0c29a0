"""The enrolment authority asks running nodes for their directories, to learn if its own books are behind.

It calls a node's ordinary port, and shows its own certificate. The node sends one frame, its signed
directory. The authority may then offer a newer one, which the node acknowledges with an empty frame. The
auditor is offered each directory, so that the operator can't keep it on an old one. Or the authority sends an
empty frame, and the node answers with the offer that it has yet to adopt, if any, and then with the time.
"""

import asyncio
import contextlib
import ssl
import time
from collections.abc import AsyncIterator, Iterable
from pathlib import Path
from typing import NamedTuple

from hushgrid.authority.register import Register
from hushgrid.authority.storage import AUTHORITY_KEY_FILE
from hushgrid.fleet.authority import BACKDATED
from hushgrid.fleet.directory import BadDirectory, Directory, open_directory
from hushgrid.fleet.identity import AUTHORITY_FILE, read_credential, tls_context
from hushgrid.fleet.names import Peer
from hushgrid.system.addresses import parse_address
from hushgrid.transport.framing import HEADER_BYTES, pieces
from hushgrid.transport.link import MOST_DIRECTORY_BYTES

_NOT_YET_VALID = 9  # OpenSSL's code for such a certificate
_ANSWER_WITHIN_S = 5.0
_LEAST_BYTES_A_SECOND = 1 << 20
"""A call has a second more for so many bytes, since a directory grows with the fleet."""


class _Call(NamedTuple):
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    timeout: asyncio.Timeout

    def send(self, frame: bytes) -> None:
        self._allow_for(len(frame))
        self.writer.writelines(pieces(frame))

    async def receive(self) -> bytes:
        """A node gains time only by sending, and not by announcing a large frame."""
        size = min(int.from_bytes(await self.reader.readexactly(HEADER_BYTES)), MOST_DIRECTORY_BYTES)
        parts = []
        for start in range(0, size, _LEAST_BYTES_A_SECOND):
            parts.append(await self.reader.readexactly(min(size - start, _LEAST_BYTES_A_SECOND)))
            self._allow_for(len(parts[-1]))
        return b"".join(parts)

    def _allow_for(self, size: int) -> None:
        if (ends_at := self.timeout.when()) is not None and not self.timeout.expired():
            self.timeout.reschedule(ends_at + size / _LEAST_BYTES_A_SECOND)


def ask_for_directories(
    folder: Path, register: Register, peers: Iterable[Peer], offer: bytes = b""
) -> dict[Peer, Directory]:
    """Of those that answer, and take any `offer`. `folder` is the authority's.

    With an offer, it is the one that each has adopted. Without, it is the newest that each knows of.
    """
    context = _context(folder)

    async def ask_all() -> dict[Peer, Directory]:
        asking = {peer: asyncio.create_task(_ask(context, register, peer, offer)) for peer in peers}
        return {peer: answer for peer, task in asking.items() if (answer := await task)}

    return asyncio.run(ask_all())


def ask_for_clocks(folder: Path, register: Register, peers: Iterable[Peer]) -> list[float]:
    """By how many seconds each that answers differs from this machine, at least."""
    context = _context(folder)

    async def ask(peer: Peer) -> float | None:
        address = register.directory.addresses(peer.role)[peer.number]
        try:
            async with _call(context, address, peer) as call:
                await call.receive()
                asked_at = int(time.time())  # as the answer is in whole seconds
                call.send(b"")
                await call.receive()
                told = int.from_bytes(await call.receive())
                return max(told - time.time(), float(asked_at - told), 0.0)
        except ssl.SSLCertVerificationError as error:  # a clock that is far behind gets no further
            return BACKDATED.total_seconds() if error.verify_code == _NOT_YET_VALID else None
        except (OSError, EOFError, ValueError, OverflowError):
            return None

    async def ask_all() -> list[float]:
        return [apart_s for apart_s in await asyncio.gather(*map(ask, peers)) if apart_s is not None]

    return asyncio.run(ask_all())


def _context(folder: Path) -> ssl.SSLContext:
    certificate = folder / AUTHORITY_FILE
    return tls_context(ssl.PROTOCOL_TLS_CLIENT, certificate, folder / AUTHORITY_KEY_FILE, certificate)


async def _ask(context: ssl.SSLContext, register: Register, peer: Peer, offer: bytes) -> Directory | None:
    authority = register.authority.key.public_key()
    try:
        address = register.directory.addresses(peer.role)[peer.number]
        signed, waiting = await _read_answer(context, address, peer, offer)
        held = open_directory(signed, authority)
    except (OSError, EOFError, ValueError, BadDirectory):
        return None
    with contextlib.suppress(BadDirectory):
        offered = open_directory(waiting, authority)
        if offered.fleet.version > held.fleet.version and not offered.conflict_with(held):
            return offered
    return held


async def _read_answer(
    context: ssl.SSLContext, address: str, peer: Peer, offer: bytes
) -> tuple[bytes, bytes]:
    async with _call(context, address, peer) as call:
        held = await call.receive()
        if offer == held:
            return held, b""
        call.send(offer)
        return held, await call.receive()


@contextlib.asynccontextmanager
async def _call(context: ssl.SSLContext, address: str, peer: Peer) -> AsyncIterator[_Call]:
    async with asyncio.timeout(_ANSWER_WITHIN_S) as timeout:
        reader, writer = await asyncio.open_connection(*parse_address(address), ssl=context)
        try:
            if read_credential(writer.get_extra_info("peercert")).peer != peer:
                raise ValueError("another node is at that address")
            yield _Call(reader, writer, timeout)
        finally:
            writer.transport.abort()
