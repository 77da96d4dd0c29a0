"""The enrolment authority asks running nodes for their directories, to learn if its own books are behind.

It calls a server's ordinary port, and shows its own certificate. The server announces its directory. Then the
authority may send:

- a newer index. The server fetches what it lacks, and acknowledges with an empty frame once all is on disk.
  The auditor is offered each directory, so that the operator can't keep it on an old one.
- an empty frame. The server announces the offer that it has yet to adopt, or else its directory, and then
  tells the time.
- questions for parts, as in `transport.fetching`.
- `WHICH_SOFTWARE`. The server names its release, and the protocols that it speaks.
"""

import asyncio
import contextlib
import ssl
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from hushgrid.authority.storage import AUTHORITY_KEY_FILE
from hushgrid.fleet.authority import BACKDATED
from hushgrid.fleet.directory import BadDirectory, Directory
from hushgrid.fleet.directory.bundle import Bundle, Find
from hushgrid.fleet.directory.held import open_bundle
from hushgrid.fleet.directory.index import DirectoryIndex, open_index
from hushgrid.fleet.identity import AUTHORITY_FILE, read_credential, tls_context
from hushgrid.fleet.names import Credential, Peer
from hushgrid.protocol.releases import Software
from hushgrid.system import lookups, tcp
from hushgrid.system.addresses import parse_address
from hushgrid.system.errors import Rejected
from hushgrid.transport.enquiries import WHICH_SOFTWARE
from hushgrid.transport.fetching import MOST_FRAME_BYTES, Fetcher
from hushgrid.transport.framing import HEADER_BYTES, pieces

T = TypeVar("T")

_NOT_YET_VALID = 9  # OpenSSL's code for such a certificate
_ANSWER_WITHIN_S = 5.0
_SPARE_QUESTIONS = 256  # for parts that take several answers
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
        size = min(int.from_bytes(await self.reader.readexactly(HEADER_BYTES)), MOST_FRAME_BYTES)
        parts = []
        for start in range(0, size, _LEAST_BYTES_A_SECOND):
            parts.append(await self.reader.readexactly(min(size - start, _LEAST_BYTES_A_SECOND)))
            self._allow_for(len(parts[-1]))
        return b"".join(parts)

    def _allow_for(self, size: int) -> None:
        if (ends_at := self.timeout.when()) is not None and not self.timeout.expired():
            self.timeout.reschedule(ends_at + size / _LEAST_BYTES_A_SECOND)


@dataclass(frozen=True)
class Held:
    """The index that a server has."""

    signed_index: bytes
    index: DirectoryIndex


class Enquiry:
    """Each method calls all the servers at once, and leaves out those that fail to answer or are revoked."""

    def __init__(
        self,
        folder: Path,
        authority: Ed25519PublicKey,
        addresses: Mapping[Peer, str],
        has_revoked: Callable[[Credential], bool],
    ) -> None:
        """`folder` is the authority's."""
        certificate = folder / AUTHORITY_FILE
        self._context = tls_context(
            ssl.PROTOCOL_TLS_CLIENT, certificate, folder / AUTHORITY_KEY_FILE, certificate
        )
        self._authority = authority
        self._addresses = addresses
        self._has_revoked = has_revoked

    def ask(self) -> dict[Peer, Held]:
        """Returns the newest index that each knows of. A server on an older release's directory has none."""
        return self._with_each(self._newest)

    def offer(self, signed_index: bytes, find: Find) -> dict[Peer, int]:
        """Returns, for each that has kept the offer, the version that it had adopted before."""
        parts = open_index(signed_index, self._authority).hashes

        async def offer(call: _Call) -> int:
            held = Bundle.decode(await call.receive()).index
            if held != signed_index:
                call.send(Bundle(signed_index).encode())
                await _answer_questions(call, parts, find)
            return open_index(held, self._authority).version if held else 0

        return self._with_each(offer)

    def fetch(self, find: Find = lambda _: None) -> dict[Peer, Directory]:
        """Returns the newest directory that each knows of. It fetches the parts that `find` does not give."""

        async def fetch(call: _Call) -> Directory:
            held = await self._newest(call)
            fetcher, ended = Fetcher(find), asyncio.Event()
            fetcher.fetch(None, held.index.hashes, call.send, ended.set)
            while not ended.is_set():
                fetcher.hear(None, await call.receive(), lambda _: None)
            return open_bundle(
                Bundle(held.signed_index, tuple(fetcher.parts.values())), self._authority, find=find
            )

        return self._with_each(fetch)

    def clocks(self) -> list[float]:
        """Returns by how many seconds each differs from this machine, at least."""

        async def ask(call: _Call) -> float:
            await call.receive()
            asked_at = int(time.time())  # as the answer is in whole seconds
            call.send(b"")
            await call.receive()
            told = int.from_bytes(await call.receive())
            return max(told - time.time(), float(asked_at - told), 0.0)

        return [*self._with_each(ask, if_far_behind=BACKDATED.total_seconds()).values()]

    def software(self) -> dict[Peer, Software]:
        async def ask(call: _Call) -> Software:
            await call.receive()
            call.send(WHICH_SOFTWARE)
            return msgspec.msgpack.decode(await call.receive(), type=Software)

        return self._with_each(ask)

    async def _newest(self, call: _Call) -> Held:
        announced = [await call.receive()]
        call.send(b"")
        announced.append(await call.receive())
        await call.receive()  # the time
        indexes = filter(None, (Bundle.decode(each).index for each in announced if each))
        return max(
            (Held(each, open_index(each, self._authority)) for each in indexes),
            key=lambda held: held.index.version,
        )

    def _with_each(
        self, talk: Callable[[_Call], Awaitable[T]], if_far_behind: T | None = None
    ) -> dict[Peer, T]:
        """A clock that is far behind gets no further than the server's certificate."""

        async def with_one(peer: Peer) -> T | None:
            try:
                async with self._call(peer) as call:
                    return await talk(call)
            except ssl.SSLCertVerificationError as error:
                return if_far_behind if error.verify_code == _NOT_YET_VALID else None
            except (OSError, EOFError, ValueError, OverflowError, BadDirectory, Rejected):
                return None

        async def with_all() -> dict[Peer, T]:
            answers = await asyncio.gather(*map(with_one, self._addresses))
            return {
                peer: each for peer, each in zip(self._addresses, answers, strict=True) if each is not None
            }

        return asyncio.run(with_all())

    @contextlib.asynccontextmanager
    async def _call(self, peer: Peer) -> AsyncIterator[_Call]:
        """The time for an answer starts once the name is known."""
        address = self._addresses[peer]
        await lookups.awaited_addresses_of(parse_address(address)[0])
        async with asyncio.timeout(_ANSWER_WITHIN_S) as timeout:
            plain = await tcp.connect(address)
            reader, writer = await asyncio.open_connection(sock=plain, ssl=self._context, server_hostname="")
            try:
                credential = read_credential(writer.get_extra_info("peercert"))
                if credential.peer != peer or self._has_revoked(credential):
                    raise ValueError("another node is at that address, or a revoked one")
                yield _Call(reader, writer, timeout)
            finally:
                writer.transport.abort()


async def _answer_questions(call: _Call, hashes: list[bytes], find: Find) -> None:
    """Answers until the server acknowledges, or has asked more than any honest one could."""
    answerer = Fetcher(find)
    for _ in range(len(hashes) + _SPARE_QUESTIONS):
        if not (frame := await call.receive()):
            return
        answerer.hear(None, frame, call.send)
    raise Rejected("too_many_questions")
