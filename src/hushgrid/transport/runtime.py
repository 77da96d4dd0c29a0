"""The real `World`: one node on one thread, with real links, clocks and a worker thread.

The sockets are read between any two polls, and again if that took long or the process was paused, so a
node never takes a peer for silent whose message is already waiting. Nothing that a peer sends can stop
the node. An exception from `poll` is our own bug, and ends the process for its supervisor to restart.
What each host costs is charged to its budget, and one that overspends is cut off.
"""

import asyncio
import contextlib
import gc
import logging
import os
import signal
import socket
import time
from collections import Counter, deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from typing import Self, TypeVar, get_args

import uvloop

from hushgrid.fleet.names import Peer, Role, peer_name
from hushgrid.protocol.messages import Malformed, Message, OtherVersion, decode, encode
from hushgrid.protocol.world import Node
from hushgrid.system import memory, tcp
from hushgrid.system.addresses import parse_address
from hushgrid.system.errors import BadInput, Rejected
from hushgrid.system.logs import log_to_stderr
from hushgrid.system.process import locked, take_port, tune_process
from hushgrid.transport.broker_links import BrokerLinks
from hushgrid.transport.budget import RUBBISH_FINE_S, Budgets, Offence
from hushgrid.transport.config import NodeConfig
from hushgrid.transport.links import Links
from hushgrid.transport.membership import FileMembership

T = TypeVar("T")

_TICK_S = 0.25
_LONGEST_SLEEP_S = 1.0  # the wall clock may jump, and gates follow it
_STALE_READ_S = 0.05
_MOST_REREADS = 4
_MOST_LOOPED_BACK = 1 << 16
_MOST_REASONS = 256
_EXPIRY_CHECK_S = 6 * 3600.0
_EXPIRY_WARNING_S = 30 * 86_400.0

log = logging.getLogger(__name__)


class Runtime:
    """Use it as a context manager, in the main thread: build a node on it, then call `run`."""

    def __init__(self, config: NodeConfig) -> None:
        self.dropped: Counter[str] = Counter()
        self._config = config
        self._budgets = Budgets()
        self._node: Node | None = None
        self._looped_back: deque[bytes] = deque()
        self._timer: asyncio.TimerHandle | None = None
        self._poll_booked = False
        self._failed = False

    def __enter__(self) -> Self:
        config = self._config
        log_to_stderr(peer_name(config.peer), config.log_level)
        tune_process()
        with contextlib.ExitStack() as stack:
            stack.enter_context(locked(config.data_dir))
            self.membership = FileMembership(config)
            listener = None if config.broker else stack.enter_context(self._listen())
            self._loop = uvloop.new_event_loop()
            stack.callback(self._close_loop)
            self._stopped = self._loop.create_future()
            for number in (signal.SIGTERM, signal.SIGINT):
                stack.callback(signal.signal, number, signal.signal(number, self._signalled))
            self._worker = stack.enter_context(ThreadPoolExecutor(1, "worker"))
            self._links: dict[Role, Links | BrokerLinks] = self._open_links(listener, stack)
            """By the role at the other end."""
            self._cleanup = stack.pop_all()
        return self

    def __exit__(self, *_exception: object) -> None:
        """Work that has been submitted is finished first."""
        self._node = None
        self._cleanup.close()

    def run(self, node: Node) -> None:
        """Until SIGTERM or SIGINT. Raises `SystemExit(1)` if the node fails."""
        self._node = node
        self.every(_TICK_S, self._tick)
        self.every(_EXPIRY_CHECK_S, self._warn_of_expiry)
        self.every(memory.LOOK_EVERY_S, memory.Trimmer().look)
        self._wake()
        gc.collect()
        gc.freeze()
        log.info("started", extra={"fields": {"pid": os.getpid(), "version": self.membership.fleet.version}})
        self._loop.run_until_complete(self._stopped)
        log.info("stopped", extra={"fields": {"dropped": dict(self.dropped)}})
        if self._failed:
            raise SystemExit(1)

    def every(self, period_s: float, job: Callable[[], None]) -> None:
        """Run `job` on the node's thread, from when the node starts."""

        def repeat() -> None:
            self._loop.call_later(period_s, repeat)
            if self._node is not None:
                job()

        self._loop.call_soon(repeat)

    def cut_off(self) -> dict[int, Offence]:
        """The hosts that are cut off now, and what for."""
        return self._budgets.cut_off(self.now())

    # The node's side.

    def now(self) -> float:
        return time.monotonic()

    def wall(self) -> float:
        return time.time()

    def entropy(self, size: int) -> bytes:
        return os.urandom(size)

    def send(self, peers: Iterable[Peer], message: Message) -> None:
        began_s = time.thread_time()
        frame, me = encode(message), self._config.peer
        for peer in peers:
            if peer != me:
                self._links[peer.role].send(peer, frame)
            elif len(self._looped_back) < _MOST_LOOPED_BACK:
                self._looped_back.append(frame)
                self._wake()
            else:
                self.drop("queue_full", me)
        if me.role == "host":
            self._budgets.sent(time.thread_time() - began_s)

    def prepare(self, peers: Iterable[Peer], callers: Iterable[Peer] = ()) -> None:
        self._links["host"].prepare(peers, callers)

    def submit(self, work: Callable[[], T]) -> Future[T]:
        future = self._worker.submit(work)
        future.add_done_callback(lambda _: self._loop.call_soon_threadsafe(self._wake))
        return future

    # The links' side.

    def frame(self, peer: Peer, frame: bytes | memoryview) -> None:
        self._tell(peer, lambda node: node.receive(peer, decode(frame)))

    def connected(self, peer: Peer) -> None:
        self._log_link("connected", peer)
        self._tell(peer, lambda node: node.connected(peer))

    def disconnected(self, peer: Peer) -> None:
        self._log_link("disconnected", peer)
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

    def used(self, peer: Peer, cpu_s: float) -> None:
        self._charge(peer, cpu_s, "flooding")

    def is_cut_off(self, peer: Peer) -> bool:
        return peer.role == "host" and self._budgets.is_cut_off(peer.number, self.now())

    def _listen(self) -> socket.socket:
        config = self._config
        if config.listen:
            return take_port(*parse_address(config.listen))
        if advertised := self.membership.directory.address(config.peer):
            return take_port(*tcp.default_listen(advertised))
        raise BadInput(
            f"the directory gives {peer_name(config.peer)} no address, so its config needs `broker`"
        )

    def _open_links(
        self, listener: socket.socket | None, stack: contextlib.ExitStack
    ) -> dict[Role, Links | BrokerLinks]:
        """With a broker, only a coordinator's links to the auditor are direct."""
        config = self._config
        links: dict[Role, Links | BrokerLinks] = {}
        if config.broker:
            brokered = stack.enter_context(closing(BrokerLinks(self._loop, config, self.membership, self)))
            links = dict.fromkeys(get_args(Role), brokered)
        if not config.broker or config.role == "coordinator":
            direct = stack.enter_context(closing(Links(self._loop, config, self.membership, listener, self)))
            links |= dict.fromkeys(["auditor"] if config.broker else get_args(Role), direct)
        return links

    def _charge(self, peer: Peer, cpu_s: float, offence: Offence) -> None:
        if peer.role != "host" or peer == self._config.peer:  # a host can't do without its coordinators
            return
        if cut := self._budgets.charge(peer.number, cpu_s, offence, self.membership.fleet, self.now()):
            fields = {"peer": peer_name(peer), "reason": cut.offence, "for_s": cut.for_s}
            log.warning("cut off a host", extra={"fields": fields})
            self._links[peer.role].hang_up(peer)

    def _tell(self, peer: Peer, call: Callable[[Node], None]) -> None:
        if self._node is None or self._failed:
            return
        try:
            call(self._node)
        except OtherVersion:
            self.drop("other_version", peer)
        except Malformed:
            self.drop("malformed", peer)
            self._charge(peer, RUBBISH_FINE_S, "sending rubbish")
        except Rejected as refusal:
            self.drop(str(refusal), peer)
        except Exception as error:
            self.drop("error", peer, error)
        self._wake()

    def _log_link(self, event: str, peer: Peer) -> None:
        level = logging.DEBUG if peer.role == "host" else logging.INFO  # hosts come in thousands
        log.log(level, event, extra={"fields": {"peer": peer_name(peer)}})

    def _wake(self) -> None:
        """Book one poll. The loop reads its sockets before it runs what a callback has booked."""
        if not self._poll_booked:
            self._poll_booked = True
            self._loop.call_soon(self._poll, time.monotonic(), _MOST_REREADS)

    def _poll(self, booked_at: float, rereads: int) -> None:
        if rereads and time.monotonic() - booked_at > _STALE_READ_S:
            self._loop.call_soon(self._poll, time.monotonic(), rereads - 1)
            return
        for _ in range(len(self._looped_back)):
            self.frame(self._config.peer, self._looped_back.popleft())
        if self._node is None or self._stopped.done():
            return
        try:
            wait_s = self._node.poll()
        except Exception:
            log.critical("the node failed", exc_info=True)
            self._failed = True
            self._stop()
            return
        self._poll_booked = False
        if self._timer is not None:
            self._timer.cancel()
        if wait_s <= 0 or self._looped_back:
            self._wake()
        else:  # timers can run ahead of the sockets, hence the extra step
            wait_s = min(max(wait_s, 0.001), _LONGEST_SLEEP_S)
            self._timer = self._loop.call_later(wait_s, self._loop.call_soon, self._wake)

    def _tick(self) -> None:
        directory = self.membership.directory
        self.membership.refresh()
        for links in set(self._links.values()):
            links.tick()
        if directory is not self.membership.directory:
            self._wake()

    def _warn_of_expiry(self) -> None:
        left_s = self.membership.identity.credential.expires_at - time.time()
        if left_s < _EXPIRY_WARNING_S:
            log.warning(
                "renew this node's certificate", extra={"fields": {"days_left": int(left_s // 86_400)}}
            )

    def _signalled(self, *_signal: object) -> None:
        self._loop.call_soon_threadsafe(self._stop)

    def _stop(self) -> None:
        if not self._stopped.done():
            self._stopped.set_result(None)

    def _close_loop(self) -> None:
        if dials := asyncio.all_tasks(self._loop):
            self._loop.run_until_complete(asyncio.wait(dials))
        self._loop.close()
