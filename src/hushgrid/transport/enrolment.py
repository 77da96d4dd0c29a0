"""A home's brief connections to a broker: to ask the enrolment service, and to try a new token."""

import asyncio
import contextlib
import random
import time
from collections.abc import Sequence
from typing import Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from hushgrid.fleet.broker_access import request_subject
from hushgrid.fleet.invitations import Credentials, Refusal, open_answer
from hushgrid.system.errors import Rejected
from hushgrid.transport import nats
from hushgrid.transport.link_clock import TICK_S
from hushgrid.transport.parts import Parts

_FIRST_REPEAT_S = 2.0
_LONGEST_REPEAT_S = 15.0
_MOST_ANSWER_BYTES = 64 << 20
_MOST_UNREAD = 1024
_TOKEN_REFUSED = "Authorization Violation"


class Visit:
    """One connection, to any of some servers."""

    def __init__(self, servers: Sequence[str], credentials: nats.Credentials, inbox: str) -> None:
        self.has_connected = False
        self.failures: dict[str, str] = {}
        """By server, since the last connection."""
        self._servers = servers
        self._heard: asyncio.Queue[bytes] = asyncio.Queue(_MOST_UNREAD)
        first = random.randrange(len(servers))
        self._client = nats.NatsClient(asyncio.get_running_loop(), servers, first, credentials, self)
        self._client.subscribe_to({inbox.encode()})

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self._client.close()

    @property
    def is_refused(self) -> bool:
        """By every server."""
        return all(_TOKEN_REFUSED in self.failures.get(server, "") for server in self._servers)

    async def hear(self) -> bytes | None:
        """The next message, or None after a moment without one."""
        self._client.check()
        self._client.tick()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(TICK_S):
                return await self._heard.get()
        return None

    async def ask(
        self, name: str, request: bytes, authority: Ed25519PublicKey, key: Ed25519PrivateKey, within_s: float
    ) -> Credentials | Refusal | None:
        """Until there is a final answer. Otherwise the last that was not final, if any."""
        give_up_at = time.monotonic() + within_s
        repeat_at = 0.0
        repeat_s = _FIRST_REPEAT_S
        parts = Parts(_MOST_ANSWER_BYTES)
        answer = None
        while (now := time.monotonic()) < give_up_at and not self.is_refused:
            if self._client.up and now >= repeat_at:
                self._client.publish(request_subject(name).encode(), request)
                repeat_at = now + random.uniform(0.5, 1) * repeat_s
                repeat_s = min(2 * repeat_s, _LONGEST_REPEAT_S)
            if signed := parts.add(await self.hear() or b""):
                with contextlib.suppress(Rejected):
                    answer = open_answer(authority, request, signed, key)
                    if isinstance(answer, Credentials) or answer.is_final:
                        break
        return answer

    def broker_up(self, address: str) -> None:
        self.has_connected = True
        self.failures.clear()

    def broker_down(self, address: str, why: str) -> None:
        self.failures[address] = why

    def broker_message(self, subject: bytes, payload: bytes) -> None:
        with contextlib.suppress(asyncio.QueueFull):
            self._heard.put_nowait(payload)

    def broker_has_room(self) -> None:
        """A request is repeated anyway."""
