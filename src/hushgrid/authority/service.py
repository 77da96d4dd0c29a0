"""The enrolment service. It dials every broker, and listens on nothing.

It also hands the newest index to the coordinators, which then ask it for the parts that they lack. That is
once an interval and between two clearings, so however many homes join, a cell gets one roll an interval and
no pass is repeated for it.

Once the auditor uses that index, it shows the brokers' guards the revoked tokens, as the coordinators do.
A command that comes after that is handed over at once, to be in force by the next gate.
"""

import asyncio
import contextlib
import itertools
import logging
import random
import signal
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

from hushgrid.authority import hand_over
from hushgrid.authority.answers import Answerer
from hushgrid.authority.deployment import authority_folder, opened, serving
from hushgrid.authority.invitations import broker_authority, require_brokers
from hushgrid.authority.storage import REGISTER_FILE, Store
from hushgrid.fleet.authority import MOST_CERTIFICATE_DAYS
from hushgrid.fleet.broker_access import (
    ENROLMENT,
    GUARD,
    MOST_REQUEST_BYTES,
    BrokerAccess,
    answer_subject,
    new_queue_group,
    request_subject,
    subject,
)
from hushgrid.fleet.directory.bundle import Bundle
from hushgrid.fleet.directory.index import unchecked_index
from hushgrid.system.errors import BadInput, Rejected
from hushgrid.system.files import Watch
from hushgrid.system.logs import log_to_stderr
from hushgrid.transport import fetching
from hushgrid.transport.link_clock import TICK_S
from hushgrid.transport.nats import Credentials, NatsClient, trusting
from hushgrid.transport.parts import split
from hushgrid.transport.revocations import GuardFeed, OfferedPages

T = TypeVar("T")

_BATCH_EVERY_S = 0.2  # a batch has one request from each sender, which is all that a flood gets
_BETWEEN_BATCHES_S = 0.05  # in which a command can take the folder
_LARGEST_BATCH = 200
_MOST_WAITING = 5000
_LOOK_EVERY_S = 1.0  # for what commands have changed
_WAIT_FOR_ROOM_S = 0.01

log = logging.getLogger(__name__)


def serve(folder: Path, days: float) -> None:
    """Runs until SIGTERM or SIGINT. Each certificate lasts so many `days`."""
    if not 0 < days <= MOST_CERTIFICATE_DAYS:
        raise BadInput(f"a certificate can last up to {MOST_CERTIFICATE_DAYS} days, not {days:g}")
    with opened(folder) as deployment:
        require_brokers(deployment)
        deployment.note_service()
        access = BrokerAccess(deployment.register.authority)
        credentials = trusting(broker_authority(deployment, access)), access.enrolment_token()
    log_to_stderr(ENROLMENT, "info")
    with serving(folder), ThreadPoolExecutor(1) as worker:
        asyncio.run(_Service(folder, Answerer(folder, days), lambda: credentials, worker).run())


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
        revoked: OfferedPages,
    ):
        self._waiting = waiting
        self._questions = questions
        self._failure: str | None = None
        self.client = NatsClient(asyncio.get_running_loop(), [address], 0, credentials, self)
        self.feed = GuardFeed(self.client, ENROLMENT, revoked)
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
        if subject == self.feed.inbox:
            self.feed.hear(payload)
        elif sender in self._questions.askers:
            self._questions.waiting[sender] = self, payload
            self._questions.arrived.set()
        elif len(self._waiting) < _MOST_WAITING and len(payload) <= MOST_REQUEST_BYTES:
            self._waiting.setdefault(sender, (self, payload))

    def broker_has_room(self) -> None:
        """`send` looks for itself."""

    def subscribe(self) -> None:
        asked = {
            b"%b %b" % (subject(name, ENROLMENT).encode(), self._questions.group)
            for name in (GUARD, *self._questions.askers)
        }
        self.client.subscribe_to({b"%b %b" % (request_subject("*").encode(), new_queue_group()), *asked})


class _Service:
    def __init__(
        self, folder: Path, answerer: Answerer, credentials: Credentials, worker: ThreadPoolExecutor
    ) -> None:
        self._folder = folder
        self._answerer = answerer
        self._credentials = credentials
        self._worker = worker
        self._watch = Watch(authority_folder(folder) / REGISTER_FILE)
        self._layout = hand_over.read_layout(folder)
        self._waiting: dict[str, tuple[_Server, bytes]] = {}
        self._servers: dict[str, _Server] = {}
        self._questions = _Questions()
        self._revoked = OfferedPages()
        self._sending = asyncio.Lock()
        """The pieces of two messages to one coordinator must not get mixed."""

    async def run(self) -> None:
        self._follow(self._layout)
        self._shut_out_the_revoked()
        stopped = asyncio.Event()
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, stopped.set)
        async with asyncio.TaskGroup() as group:
            jobs = self._tick(), self._answer(), self._give_parts(), self._keep_handing_over()
            tasks = [*map(group.create_task, jobs)]
            await stopped.wait()
            for task in tasks:
                task.cancel()
        for server in self._servers.values():
            server.client.close()

    def _follow(self, layout: hand_over.Layout) -> None:
        """Dials the brokers that are new, and leaves those that are no longer listed."""
        self._layout = layout
        listed = {address for pair in layout.brokers for address in pair}
        for address in self._servers.keys() - listed:
            self._servers.pop(address).client.close()
        self._listen_to(layout.coordinators)
        for address in listed - self._servers.keys():
            self._servers[address] = _Server(
                address, self._credentials, self._waiting, self._questions, self._revoked
            )

    async def _tick(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            for server in self._servers.values():
                server.client.check()
                server.client.tick()
                server.feed.tick()

    async def _answer(self) -> None:
        began = 0.0
        while True:
            await asyncio.sleep(max(began + _BATCH_EVERY_S - time.monotonic(), _BETWEEN_BATCHES_S))
            began = time.monotonic()
            senders = [*itertools.islice(self._waiting, _LARGEST_BATCH)]
            if batch := {sender: self._waiting.pop(sender) for sender in senders}:
                requests = {sender: request for sender, (_, request) in batch.items()}
                for sender, answer in (await self._work(self._answerer.answer, requests)).items():
                    if self._waiting.get(sender) == batch[sender]:  # repeats would make a backlog grow
                        del self._waiting[sender]
                    await batch[sender][0].send(answer_subject(sender), answer)

    async def _keep_handing_over(self) -> None:
        """It does so in every interval, since any coordinator may have missed the last, or lost it since."""
        while True:
            quiet_at = time.monotonic() + hand_over.until_quiet_s(self._layout.timetable, time.time())
            while (left_s := quiet_at - time.monotonic()) > 0:
                await asyncio.sleep(min(left_s, _LOOK_EVERY_S))
                with _logging_errors():
                    is_urgent = self._watch.changed() and await self._has_new_command()
                    if is_urgent and hand_over.is_quiet(self._layout.timetable, time.time()):
                        await self._hand_over()
            with _logging_errors():
                await self._has_new_command()
                self._shut_out_the_revoked()
                await self._hand_over()

    async def _has_new_command(self) -> bool:
        """Reads the register again, and follows it."""
        before = self._layout.last_command
        self._follow(await self._work(hand_over.read_layout, self._folder))
        return self._layout.last_command != before

    async def _hand_over(self) -> None:
        reached = {address for address, server in self._servers.items() if server.client.up}
        signed_index = await self._work(hand_over.next_index, self._folder, reached)
        up = [self._servers[address] for address in reached.intersection(self._layout.brokers[0])]
        if signed_index and up:
            server = random.choice(up)  # the pieces of two copies would get mixed
            async with self._sending:
                for name in (*self._layout.coordinators, *self._layout.newly_revoked):
                    await server.send(subject(ENROLMENT, name), Bundle(signed_index).encode())

    def _listen_to(self, coordinators: Iterable[str]) -> None:
        if (askers := sorted(coordinators)) != self._questions.askers:
            self._questions.askers = askers
            for server in self._servers.values():
                server.subscribe()

    def _shut_out_the_revoked(self) -> None:
        """A revoked leader is first given the time to learn of that, since nobody else may tell it."""
        if signed_index := self._layout.in_force:
            with contextlib.closing(Store.open(authority_folder(self._folder))) as store:
                self._revoked.follow(unchecked_index(signed_index), store.part)

    async def _give_parts(self) -> None:
        questions = self._questions
        while await questions.arrived.wait():
            questions.arrived.clear()
            waiting, questions.waiting = questions.waiting, {}
            for name, (server, frame) in waiting.items():
                with contextlib.suppress(Rejected, BadInput, OSError):  # it will ask again
                    if isinstance(question := fetching.decode(frame), fetching.Question):
                        answer = await asyncio.to_thread(self._parts_for, question)
                        async with self._sending:
                            await server.send(subject(ENROLMENT, name), answer)

    def _parts_for(self, question: fetching.Question) -> bytes:
        """It does not wait for the folder's lock, which a batch of joins may have."""
        with contextlib.closing(Store.open(authority_folder(self._folder))) as store:
            return fetching.encode(fetching.answer(question, store.part))

    async def _work(self, work: Callable[..., T], *arguments: object) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._worker, work, *arguments)


@contextlib.contextmanager
def _logging_errors() -> Iterator[None]:
    try:
        yield
    except (BadInput, OSError) as error:
        log.error("can't hand over the directory", extra={"fields": {"error": str(error)}})
