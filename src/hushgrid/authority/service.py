"""The enrolment service. It dials every broker, and listens on nothing.

It also hands the newest index to the coordinators, which then ask it for the parts that they lack. That is
once an interval and between two clearings, so however many homes join, a cell gets one roll an interval and
no pass is repeated for it.
"""

import asyncio
import contextlib
import logging
import random
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

from hushgrid.authority.answers import Answerer
from hushgrid.authority.deployment import serving
from hushgrid.authority.invitations import broker_authority, require_brokers
from hushgrid.fleet.authority import MOST_CERTIFICATE_DAYS
from hushgrid.fleet.broker_access import (
    ENROLMENT,
    MOST_REQUEST_BYTES,
    answer_subject,
    new_queue_group,
    request_subject,
    subject,
)
from hushgrid.fleet.directory.bundle import Bundle, Find
from hushgrid.fleet.names import peer_name
from hushgrid.market.timetable import Timetable
from hushgrid.system.errors import BadInput, Rejected
from hushgrid.system.logs import log_to_stderr
from hushgrid.transport import fetching
from hushgrid.transport.link_clock import TICK_S
from hushgrid.transport.nats import Credentials, NatsClient, trusting
from hushgrid.transport.parts import split

T = TypeVar("T")

_BATCH_EVERY_S = 0.5  # a batch has one request from each sender, which is all that a flood gets
_LARGEST_BATCH = 1000
_QUIET_SHARE = 0.8  # of a period, by when a clearing is over even if its deadline is later
_HAND_OVER_EVERY_S = 5.0  # with no period
_WAIT_FOR_ROOM_S = 0.01

log = logging.getLogger(__name__)


def serve(folder: Path, days: float) -> None:
    """Runs until SIGTERM or SIGINT. Each certificate lasts so many `days`."""
    if not 0 < days <= MOST_CERTIFICATE_DAYS:
        raise BadInput(f"a certificate can last up to {MOST_CERTIFICATE_DAYS} days, not {days:g}")
    answerer = Answerer(folder, days)
    require_brokers(answerer.books().deployment)
    log_to_stderr(ENROLMENT, "info")
    with (
        serving(folder, "the enrolment service is running already"),
        ThreadPoolExecutor(1) as worker,
    ):
        asyncio.run(_Service(answerer, worker).run())


@dataclass
class _Questions:
    """What coordinators have asked for. Both servers of a pair share one queue group, so each comes once."""

    askers: list[str] = field(default_factory=list)
    group: bytes = field(default_factory=new_queue_group)
    waiting: dict[str, tuple["_Server", bytes]] = field(default_factory=dict)
    arrived: asyncio.Event = field(default_factory=asyncio.Event)


class _Server:
    """The connection to one broker. The servers of a pair may be unable to reach each other."""

    def __init__(
        self,
        address: str,
        credentials: Credentials,
        waiting: dict[str, tuple["_Server", bytes]],
        questions: _Questions,
    ):
        self._waiting = waiting
        self._questions = questions
        self._failure: str | None = None
        self.client = NatsClient(asyncio.get_running_loop(), [address], 0, credentials, self)
        self.subscribe()

    async def send(self, to: str, whole: bytes) -> None:
        for part in split(whole):
            while self.client.up and not self.client.has_room:
                await asyncio.sleep(_WAIT_FOR_ROOM_S)
            self.client.publish(to.encode(), part)

    def broker_up(self, address: str) -> None:
        log.info("serving", extra={"fields": {"address": address}})
        self._failure = None

    def broker_down(self, address: str, why: str) -> None:
        if why != self._failure:
            log.warning("can't use a broker", extra={"fields": {"address": address, "error": why}})
        self._failure = why
        self.subscribe()

    def broker_message(self, subject: bytes, payload: bytes) -> None:
        sender = subject.rpartition(b".")[2].decode(errors="replace")
        if sender in self._questions.askers:
            self._questions.waiting[sender] = self, payload
            self._questions.arrived.set()
        elif len(self._waiting) < _LARGEST_BATCH and len(payload) <= MOST_REQUEST_BYTES:
            self._waiting.setdefault(sender, (self, payload))

    def broker_has_room(self) -> None:
        """`send` looks for itself."""

    def subscribe(self) -> None:
        asked = {
            b"%b %b" % (subject(name, ENROLMENT).encode(), self._questions.group)
            for name in self._questions.askers
        }
        self.client.subscribe_to({b"%b %b" % (request_subject("*").encode(), new_queue_group()), *asked})


class _Service:
    def __init__(self, answerer: Answerer, worker: ThreadPoolExecutor) -> None:
        self._answerer = answerer
        self._worker = worker
        self._waiting: dict[str, tuple[_Server, bytes]] = {}
        self._pairs: list[list[_Server]] = []
        self._questions = _Questions()
        self._sending = asyncio.Lock()
        """The pieces of two messages to one coordinator must not get mixed."""
        self._find: Find = lambda _: None
        """It gives the parts of the index that was handed over last."""
        self._taken = b""
        """The newest directory that the auditor is known to have."""

    async def run(self) -> None:
        books = self._answerer.books()
        context = trusting(broker_authority(books.deployment, books.access))
        token = books.access.enrolment_token()
        for pair in books.register.directory.brokers:
            self._pairs.append(
                [
                    _Server(address, lambda: (context, token), self._waiting, self._questions)
                    for address in pair
                ]
            )
        stopped = asyncio.Event()
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, stopped.set)
        async with asyncio.TaskGroup() as group:
            jobs = (
                self._tick(),
                self._answer(),
                self._give_parts(),
                self._hand_over(books.deployment.settings.timetable),
            )
            tasks = [*map(group.create_task, jobs)]
            await stopped.wait()
            for task in tasks:
                task.cancel()

    async def _tick(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            for pair in self._pairs:
                for server in pair:
                    server.client.check()
                    server.client.tick()

    async def _answer(self) -> None:
        while True:
            await asyncio.sleep(_BATCH_EVERY_S)
            if batch := dict(self._waiting):
                self._waiting.clear()
                requests = {sender: request for sender, (_, request) in batch.items()}
                for sender, answer in (await self._work(self._answerer.answer, requests)).items():
                    await batch[sender][0].send(answer_subject(sender), answer)

    async def _hand_over(self, timetable: Timetable) -> None:
        while True:
            await asyncio.sleep(_until_quiet_s(timetable, time.time()))
            try:
                coordinators, signed_index, self._find = await self._work(self._news)
            except (BadInput, OSError) as error:
                log.error("can't hand over the directory", extra={"fields": {"error": str(error)}})
                continue
            if coordinators != self._questions.askers:
                self._questions.askers = coordinators
                for server in self._pairs[0]:
                    server.subscribe()
            if up := [server for server in self._pairs[0] if server.client.up]:
                server = random.choice(up)  # the pieces of two copies would get mixed
                async with self._sending:
                    for name in coordinators:
                        await server.send(subject(ENROLMENT, name), Bundle(signed_index).encode())

    async def _give_parts(self) -> None:
        questions = self._questions
        while await questions.arrived.wait():
            questions.arrived.clear()
            waiting, questions.waiting = questions.waiting, {}
            for name, (server, frame) in waiting.items():
                with contextlib.suppress(Rejected, BadInput, OSError):  # it will ask again
                    if isinstance(question := fetching.decode(frame), fetching.Question):
                        answer = await self._work(fetching.answer, question, self._find)
                        async with self._sending:
                            await server.send(subject(ENROLMENT, name), fetching.encode(answer))

    def _news(self) -> tuple[list[str], bytes, Find]:
        """Returns who is to be sent which index. Any coordinator may have missed it, or lost it since.

        The auditor is offered it too, as after any `enroll`, so that the operator can't keep it back.
        """
        books = self._answerer.books()
        deployment, published = books.deployment, books.register.published
        signed_index, find, version = published.signed_index, published.parts.get, published.fleet.version
        if signed_index != self._taken:
            replicas = deployment.nodes("auditor")
            adopted = deployment.enquiry(replicas).offer(signed_index, find)
            if len(adopted) == len(replicas) and any(each >= version for each in adopted.values()):
                self._taken = signed_index
        return [*map(peer_name, deployment.nodes("coordinator"))], signed_index, find

    async def _work(self, work: Callable[..., T], *arguments: object) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._worker, work, *arguments)


def _until_quiet_s(timetable: Timetable, wall_s: float) -> float:
    if timetable.period_s is None:
        return _HAND_OVER_EVERY_S
    first_at = timetable.first_gate_at + min(timetable.deadline_s, _QUIET_SHARE * timetable.period_s)
    return (first_at - wall_s) % timetable.period_s
