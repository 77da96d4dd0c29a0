"""The real `World`: one node on one thread, with real links, clocks and a worker thread.

The sockets are read after each millisecond of polls, and again if that took long or the process was paused,
so a node never takes a peer for silent whose message is already waiting. A node that is behind with the
messages of its cells reads before it asks again: polls then get only a small share of its time.

Nothing that a peer sends can stop the node. An exception from `poll` is our own bug, and ends the process for
its supervisor to restart.
Only `BadInput` is not: it says that a setting has turned out to be wrong, and ends it as a bad config does.
What each host costs is charged to its budget, and one that overspends is cut off. So is one that
exceeds its limit on a frame, or on the bytes of a pass.
"""

import abc
import asyncio
import contextlib
import gc
import logging
import math
import os
import signal
import socket
import time
from collections import Counter, deque
from collections.abc import Callable, Coroutine, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from typing import Self, TypeVar, get_args

import uvloop

from hushgrid.fleet.identity import date_problem
from hushgrid.fleet.names import Peer, Role, peer_name
from hushgrid.protocol.messages import (
    Accusation,
    Begin,
    Echo,
    Gossip,
    Malformed,
    Message,
    OtherVersion,
    Prepare,
    decode,
    encode,
)
from hushgrid.protocol.route import DIRECT, Route
from hushgrid.protocol.world import Node
from hushgrid.system import memory, tcp
from hushgrid.system.addresses import parse_address
from hushgrid.system.errors import BadInput, Rejected
from hushgrid.system.logs import log_to_stderr
from hushgrid.system.process import locked, name_thread, take_port, tune_process
from hushgrid.transport.beacon import BrokerState
from hushgrid.transport.broker_links import BrokerLinks, Reach
from hushgrid.transport.budget import RUBBISH_FINE_S, Accusations, Budgets, CutOff, Offence
from hushgrid.transport.config import NodeConfig
from hushgrid.transport.directory_gate import DirectoryGate
from hushgrid.transport.link_clock import TICK_S
from hushgrid.transport.links import Links
from hushgrid.transport.membership import FileMembership
from hushgrid.transport.nats import NatsClient, NewClient
from hushgrid.transport.pairs import Pairs
from hushgrid.transport.repeats import Repeats

T = TypeVar("T")

WORKER = "worker"
"""The name of the thread that runs a node's jobs."""

_HOME_TICK_S = 2.0  # its links book their own, so this only looks for new files
_LONGEST_SLEEP_S = 5.0  # the wall clock may jump, and gates follow it
_TURN_S = 0.001
_TIMER_S = 0.001
_STALE_READ_S = 0.05
_MOST_REREADS = 4
_READS_FOR_A_POLL = 7  # times as long, since an answer costs several times as much as its question
_LONGEST_READ_S = 1.0  # far less than the silence for which a server is given up
_MOST_LOOPED_BACK = 1 << 16
_MOST_REASONS = 256
_OFFENCES: dict[str, Offence] = {
    "oversized": "sending too large a frame",
    "too_many_bytes": "sending too much",
    "reply_subject": "sending rubbish",
}
_FINISH_WITHIN_S = 8.0  # a container is killed after ten, by default
_EXPIRY_CHECK_S = 6 * 3600.0
_EXPIRY_WARNING_S = 30 * 86_400.0

log = logging.getLogger(__name__)


class NodeRuntime(abc.ABC):
    """One node on an event loop, which it may share. Whoever owns the loop supplies a worker, and ticks."""

    def __init__(self, config: NodeConfig, new_client: NewClient = NatsClient) -> None:
        self.dropped: Counter[str] = Counter()
        self._config = config
        self._me = config.peer
        self._new_client = new_client
        self._budgets = Budgets()
        self._accusations = Accusations()
        self._repeats = Repeats(self._is_congested)
        self._superiors: set[Peer] = set()
        """The connected nodes to which it reports a cut-off."""
        self._node: Node | None = None
        self._looped_back: deque[bytes] = deque()
        self._timer: asyncio.TimerHandle | None = None
        self._rings_at = math.inf
        self._due_at = math.inf
        """Of the next poll. The timer may ring sooner, since most polls put it off."""
        self._poll_booked = False
        self._polled_s = 0.0
        """Since the node last had nothing more to do."""
        self._reads_until = -math.inf
        """No poll comes sooner, while the node is behind."""
        self._failure: BaseException | None = None

    def _attach(
        self,
        loop: asyncio.AbstractEventLoop,
        membership: FileMembership,
        listener: socket.socket | None,
        stack: contextlib.ExitStack,
    ) -> None:
        """Open the node's links. `stack` closes them."""
        self._loop = loop
        self.membership = membership
        self._gate = DirectoryGate(membership, self._send_frame, self._deliver)
        self._links = self._open_links(listener, stack)
        """By the role at the other end."""

    @abc.abstractmethod
    def submit(self, work: Callable[[], T]) -> Future[T]:
        """As `World.submit`."""

    @abc.abstractmethod
    def _stop(self) -> None:
        """The node has failed, so its process must end."""

    def cut_off(self) -> dict[int, str]:
        """The hosts that are cut off now, by this node, at a broker or by hosts, and what for."""
        links = self._links["host"]
        at_brokers = links.cut_off() if isinstance(links, Pairs) else {}
        return self._accusations.named(self.now()) | self._budgets.cut_off(self.now()) | at_brokers

    def brokers(self) -> dict[str, BrokerState]:
        """By address, as a coordinator finds them."""
        links = self._links["host"]
        return links.brokers() if isinstance(links, Pairs) else {}

    def reach(self) -> Reach | None:
        """Of a host, unless its links are direct."""
        links = self._links["host"]
        return links.reach() if isinstance(links, BrokerLinks) else None

    def stands_back(self) -> bool:
        """Returns whether this coordinator leaves the market to a running copy of itself."""
        return isinstance(links := self._links["auditor"], Links) and links.stands_back

    def misses_a_broker(self) -> bool:
        """Returns whether this node's probes do not come back through some broker of its cells."""
        return isinstance(links := self._links["host"], Pairs) and links.misses_a_broker()

    def send_beacon_while(self, leads: Callable[[], bool]) -> None:
        if isinstance(links := self._links["host"], Pairs):
            links.leads = leads

    # The node's side.

    def now(self) -> float:
        return time.monotonic()

    def wall(self) -> float:
        return time.time()

    def entropy(self, size: int) -> bytes:
        return os.urandom(size)

    def send(self, peers: Iterable[Peer], message: Message) -> None:
        me = self._me
        began_s = time.thread_time() if me.role == "host" else 0.0
        frame = encode(message)
        if me.runs_cells:
            self._note_pass(message)
            peers = self._repeats.worth_sending(peers, message, len(frame))
        for peer in peers:
            if peer != me:
                self._send_frame(peer, frame)
            elif len(self._looped_back) < _MOST_LOOPED_BACK:
                self._looped_back.append(frame)
                self._wake()
            else:
                self.drop("queue_full", me)
        if me.role == "host":
            self._budgets.sent(time.thread_time() - began_s)

    def prepare(self, peers: Iterable[Peer], callers: Iterable[Peer] = ()) -> None:
        self._links["host"].prepare(peers, callers)

    def serve(self, cells: Iterable[int], is_calm: bool = False, idle_until: float = 0.0) -> None:
        if isinstance(links := self._links["host"], Pairs):
            links.serve(cells, is_calm, idle_until)

    def route_to(self, cell: int) -> Route:
        links = self._links["host"]
        return links.route_to(cell) if isinstance(links, Pairs) else DIRECT

    def _send_frame(self, peer: Peer, frame: bytes) -> None:
        self._links[peer.role].send(peer, frame)

    def _is_congested(self, host: Peer) -> bool:
        links = self._links["host"]
        return not isinstance(links, BrokerLinks) and links.is_congested(host)

    # The links' side.

    def frame(self, peer: Peer, frame: bytes | memoryview) -> None:
        if self._node is not None:
            try:
                is_a_host = peer.role == "host"
                message = decode(frame, from_a_host=is_a_host)
                if isinstance(message, Accusation):
                    self._hear_accusation(peer, message)
                elif is_a_host:
                    self._wake()
                    self._node.receive(peer, message)
                elif not self._gate.holds_back(peer, message):
                    self._deliver(peer, message)
            except Exception as error:
                self._refuse(peer, error)

    def _hear_accusation(self, peer: Peer, said: Accusation) -> None:
        accuser = peer.number if peer.role == "host" else said.accuser
        if self._me.runs_cells and self._accusations.note(accuser, said.host, said.offence, self.now()):
            self.send([*self._superiors], Accusation(said.host, said.offence, accuser))

    def _deliver(self, peer: Peer, message: Message) -> None:
        if self._node is not None:
            try:
                if peer.runs_cells:
                    self._note_pass(message)
                self._node.receive(peer, message)
            except Exception as error:
                self._refuse(peer, error)
            self._wake()

    def connected(self, peer: Peer) -> None:
        self._log_link("connected", peer)
        if peer.runs_cells and self._me.role in ("host", "concentrator"):
            self._superiors.add(peer)
        self._tell(peer, lambda node: node.connected(peer))

    def is_back(self, peer: Peer) -> None:
        """Its cell hears that as an echo, and can ask again at once for what was lost on the way."""
        self._tell(peer, lambda node: node.receive(peer, Echo(0)))

    def disconnected(self, peer: Peer) -> None:
        self._log_link("disconnected", peer)
        self._superiors.discard(peer)
        self._repeats.forget(peer)
        self._gate.disconnected(peer)
        self._tell(peer, lambda node: node.disconnected(peer))

    def drop(self, reason: str, peer: Peer | None, error: Exception | None = None) -> None:
        """Count it. Only the 1st, 2nd, 4th, 8th... of each reason is logged, so a flood can't fill a disk."""
        if reason not in self.dropped and len(self.dropped) >= _MOST_REASONS:
            reason = "other"
        self.dropped[reason] += 1
        if self.dropped[reason].bit_count() == 1:
            fields = {"reason": reason, "peer": peer and peer_name(peer), "count": self.dropped[reason]}
            level = logging.WARNING if error is None else logging.ERROR
            log.log(level, "dropped", exc_info=error, extra={"fields": fields})
        if reason in _OFFENCES and peer and peer.role == "host" and not self.is_cut_off(peer):
            self._hang_up(peer, self._budgets.cut(peer.number, _OFFENCES[reason], self.now()))

    def used(self, peer: Peer, cpu_s: float) -> None:
        self._charge(peer, cpu_s, "flooding")

    def is_cut_off(self, peer: Peer) -> bool:
        return peer.role == "host" and self._budgets.is_cut_off(peer.number, self.now())

    def _open_links(
        self, listener: socket.socket | None, stack: contextlib.ExitStack
    ) -> dict[Role, Links | BrokerLinks | Pairs]:
        """With brokers, only links between nodes that are not hosts are direct."""
        loop, config, membership = self._loop, self._config, self.membership
        if self._has_brokers and config.role == "host":
            brokered = stack.enter_context(
                closing(BrokerLinks(loop, config, membership, self, self._new_client))
            )
            return dict.fromkeys(get_args(Role), brokered)
        direct = stack.enter_context(closing(Links(loop, config, membership, listener, self)))
        links: dict[Role, Links | BrokerLinks | Pairs] = dict.fromkeys(get_args(Role), direct)
        if self._has_brokers:
            links["host"] = stack.enter_context(closing(Pairs(loop, config, membership, self)))
        elif config.role == "concentrator":
            raise BadInput(
                f"{config.directory}: it lists no brokers, and a concentrator reaches hosts only by them"
            )
        return links

    @property
    def _has_brokers(self) -> bool:
        return self._config.role != "auditor" and bool(
            self._config.broker or self.membership.directory.brokers
        )

    def _note_pass(self, message: Message) -> None:
        links = self._links["host"]
        if isinstance(message, (Begin, Gossip)) and not isinstance(links, Links):
            links.announced(message)
        elif isinstance(message, Prepare) and isinstance(links, BrokerLinks):
            links.expect_a_pass()

    def _charge(self, peer: Peer, cpu_s: float, offence: Offence) -> None:
        if peer.role != "host" or peer == self._me:  # a host can't do without its coordinators
            return
        if cut := self._budgets.charge(peer.number, cpu_s, offence, self.membership.fleet, self.now()):
            self._hang_up(peer, cut)

    def _hang_up(self, peer: Peer, cut: CutOff) -> None:
        fields = {"peer": peer_name(peer), "reason": cut.offence, "for_s": cut.for_s}
        log.warning("cut off a host", extra={"fields": fields})
        links, is_a_flood = self._links[peer.role], cut.offence in ("flooding", "sending too much")
        if isinstance(links, BrokerLinks) and not is_a_flood:
            links.ignore(peer)
        else:
            links.hang_up(peer)
        self.send([*self._superiors], Accusation(peer.number, cut.offence))

    def _tell(self, peer: Peer, call: Callable[[Node], None]) -> None:
        if self._node is not None:
            try:
                call(self._node)
            except Exception as error:
                self._refuse(peer, error)
            self._wake()

    def _refuse(self, peer: Peer, error: Exception) -> None:
        if isinstance(error, OtherVersion):
            self.drop("other_version", peer)
        elif isinstance(error, Malformed):
            self.drop("malformed", peer)
            self._charge(peer, RUBBISH_FINE_S, "sending rubbish")
        elif isinstance(error, Rejected):
            self.drop(str(error), peer)
        else:
            self.drop("error", peer, error)

    def _log_link(self, event: str, peer: Peer) -> None:
        level = logging.DEBUG if peer.role == "host" else logging.INFO  # hosts come in thousands
        log.log(level, event, extra={"fields": {"peer": peer_name(peer)}})

    def _wake(self) -> None:
        """Book one poll. The loop reads its sockets before it runs what a callback has booked."""
        if not self._poll_booked:
            self._poll_booked = True
            self._loop.call_soon(self._poll, time.monotonic(), _MOST_REREADS)

    def _poll(self, booked_at: float, rereads: int) -> None:
        now = time.monotonic()
        if rereads and now - booked_at > _STALE_READ_S:
            self._loop.call_soon(self._poll, now, rereads - 1)
            return
        if now < self._reads_until and isinstance(hosts := self._links["host"], Pairs) and hosts.is_behind:
            self._loop.call_soon(self._poll, now, _MOST_REREADS)
            return
        wait_s = self._poll_node()
        while wait_s <= 0 and time.monotonic() < now + _TURN_S:
            wait_s = self._poll_node()
        if self._node is None:
            return
        self._poll_booked, ended_at = False, time.monotonic()
        self._polled_s += ended_at - now
        if wait_s <= 0 or self._looped_back:
            return self._wake()
        self._reads_until = ended_at + min(_READS_FOR_A_POLL * self._polled_s, _LONGEST_READ_S)
        self._polled_s = 0.0
        self._due_at = ended_at + min(wait_s, _LONGEST_SLEEP_S)
        if self._due_at < self._rings_at:
            self._set_timer()

    def _set_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._rings_at = self._due_at
        self._timer = self._loop.call_later(max(self._due_at - time.monotonic(), _TIMER_S), self._ring)

    def _ring(self) -> None:
        if self._node is not None and self._due_at > self._rings_at:
            return self._set_timer()
        self._rings_at = math.inf
        self._loop.call_soon(self._wake)  # timers can run ahead of the sockets, hence the extra step

    def _poll_node(self) -> float:
        if self._looped_back:
            for _ in range(len(self._looped_back)):
                self.frame(self._me, self._looped_back.popleft())
        if self._node is None:
            return math.inf
        try:
            if self.membership.must_stop:
                raise BadInput(self.membership.must_stop)
            return self._node.poll()
        except BadInput as error:
            self._failure = error
        except Exception:
            log.critical("the node failed", exc_info=True)
            self._failure = SystemExit(1)
        self._node = None
        self._stop()
        return math.inf


class Runtime(NodeRuntime):
    """A node with a process to itself.

    Use it as a context manager, in the main thread: build a node on it, then call `run`.
    """

    _in_progress: Callable[[], int | None] | None = None

    def __enter__(self) -> Self:
        config = self._config
        log_to_stderr(peer_name(config.peer), config.log_level)
        tune_process()
        with contextlib.ExitStack() as stack:
            stack.enter_context(locked(config.data_dir))
            self.membership = FileMembership(config)
            listens = config.role == "concentrator" or not self._has_brokers
            listener = stack.enter_context(self._listen()) if listens else None
            self._loop = uvloop.new_event_loop()
            stack.callback(self._close_loop)
            self._stopped = self._loop.create_future()
            for number in (signal.SIGTERM, signal.SIGINT):
                stack.callback(signal.signal, number, signal.signal(number, self._signalled))
            self._worker = stack.enter_context(ThreadPoolExecutor(1, WORKER, name_thread, (WORKER,)))
            self._attach(self._loop, self.membership, listener, stack)
            self._cleanup = stack.pop_all()
        return self

    def __exit__(self, *_exception: object) -> None:
        """Work that has been submitted is finished first."""
        self._node = None
        self._cleanup.close()

    def run(self, node: Node, in_progress: Callable[[], int | None] | None = None) -> None:
        """Runs until SIGTERM or SIGINT. Raises `SystemExit(1)` if the node fails, or `BadInput`.

        An interval that is `in_progress` at the signal gets a few seconds to end.
        """
        self._node = node
        self._in_progress = in_progress
        is_a_home = self._me.role == "host" and self.membership.fleet.size_of(self._me.number) == 1
        self.every(_HOME_TICK_S if is_a_home and self._has_brokers else TICK_S, self._tick)
        self.every(_EXPIRY_CHECK_S, self._warn_of_expiry)
        self.every(memory.LOOK_EVERY_S, memory.Trimmer().look)
        self._wake()
        gc.collect()
        gc.freeze()
        log.info("started", extra={"fields": {"pid": os.getpid(), "version": self.membership.fleet.version}})
        self._loop.run_until_complete(self._stopped)
        log.info("stopped", extra={"fields": {"dropped": dict(self.dropped)}})
        if self._failure:
            raise self._failure

    def every(self, period_s: float, job: Callable[[], None]) -> None:
        """Run `job` on the node's thread, from when the node starts."""

        def repeat() -> None:
            self._loop.call_later(period_s, repeat)
            if self._node is not None:
                job()

        self._loop.call_soon(repeat)

    def beside(self, job: Coroutine[None, None, None]) -> None:
        """Run `job` on the node's thread, until the node stops."""
        self._cleanup.callback(self._loop.create_task(job).cancel)

    def submit(self, work: Callable[[], T]) -> Future[T]:
        future = self._worker.submit(work)
        future.add_done_callback(lambda _: self._loop.call_soon_threadsafe(self._wake))
        return future

    def _listen(self) -> socket.socket:
        config = self._config
        if config.listen:
            return take_port(*parse_address(config.listen))
        if advertised := self.membership.directory.address(config.peer):
            return take_port(*tcp.default_listen(advertised))
        raise BadInput(f"the directory gives {peer_name(config.peer)} no address, and lists no brokers")

    def _tick(self) -> None:
        directory = self.membership.directory
        self.membership.refresh()
        self._gate.tick()
        for links in set(self._links.values()):
            links.tick()
        if isinstance(hosts := self._links["host"], Pairs):
            hosts.stand_back(self.stands_back())
        if directory is not self.membership.directory or self.membership.must_stop:
            self._wake()

    def _warn_of_expiry(self) -> None:
        left_s = self.membership.identity.credential.expires_at - time.time()
        if problem := date_problem(self.membership.certificate, time.time()):
            log.warning("%s", problem)
        elif left_s < _EXPIRY_WARNING_S:
            log.warning(
                "renew this node's certificate", extra={"fields": {"days_left": int(left_s // 86_400)}}
            )

    def _signalled(self, *_signal: object) -> None:
        interval = self._in_progress() if self._in_progress else None
        self._loop.call_soon_threadsafe(self._stop_after, interval, time.monotonic() + _FINISH_WITHIN_S)

    def _stop_after(self, interval: int | None, by: float) -> None:
        goes_on = interval is not None and self._in_progress and self._in_progress() == interval
        if goes_on and time.monotonic() < by:
            self._loop.call_later(TICK_S, self._stop_after, interval, by)
        else:
            self._stop()

    def _stop(self) -> None:
        self._node = None
        if not self._stopped.done():
            self._stopped.set_result(None)

    def _close_loop(self) -> None:
        if dials := asyncio.all_tasks(self._loop):
            self._loop.run_until_complete(asyncio.wait(dials))
        self._loop.close()
