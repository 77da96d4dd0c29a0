"""A replica's side of its workers: it starts or dials them, gives them cells, and tells concentrators.

A worker that is lost or silent is *down*, and the others have its cells until it is ready again. The cells
then send their proofs again, as they do to a replica that has restarted.
"""

import asyncio
import logging
import os
import socket
import subprocess
import sys
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass, field
from functools import partial
from typing import get_args

import msgspec

from hushgrid.fleet.directory import Directory
from hushgrid.fleet.names import Peer, Role
from hushgrid.ledger.mirror import OFFER, Mirror
from hushgrid.ledger.signer import Signer
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor import workers as w
from hushgrid.protocol.auditor.auditor import newest_few
from hushgrid.protocol.auditor.proofs import Proofs, SetOfACell
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.auditor.kept_posts import KeptPosts
from hushgrid.services.auditor.worker_keys import check_introduction
from hushgrid.system.errors import Rejected
from hushgrid.transport.auditor_keys import FileAuditorKeys
from hushgrid.transport.broker_links import BrokerLinks
from hushgrid.transport.handed_callers import ReplicaLinks
from hushgrid.transport.link_clock import TICK_S
from hushgrid.transport.links import Links
from hushgrid.transport.pairs import Pairs
from hushgrid.transport.runtime import Runtime
from hushgrid.transport.worker_links import LinkToAWorker, connect

HOSTS_A_WORKER = 5000
"""By default. Their proofs take one core about a tenth of a second."""
_SILENCE_S = 3.0
_TO_START_S = 10.0
_GIVE_UP_S = 60.0

_decoder: msgspec.msgpack.Decoder[w.FromAWorker] = msgspec.msgpack.Decoder(w.FromAWorker)

log = logging.getLogger(__name__)


def addresses_of_workers(config: AuditorConfig, directory: Directory) -> list[str]:
    """An empty address is a process on this machine. Only concentrators send to workers."""
    if not (
        directory.cell_pairs and directory.concentrators_in_service and directory.parts and config.source
    ):
        return []
    most = min(m.MOST_WORKERS, len(directory.cells) - 1)
    if isinstance(config.workers, tuple):
        return [*config.workers[:most]]
    usual = min(directory.fleet.hosts // HOSTS_A_WORKER, len(os.sched_getaffinity(0)))
    return [""] * min(most, usual * (usual > 1) if config.workers is None else config.workers)


@dataclass(eq=False)
class _Worker:
    address: str
    link: LinkToAWorker
    silent_s: float
    """It is counted in ticks, so that a pause of the replica's own is held against nobody."""
    is_up: bool = True
    is_introduced: bool = False
    """One on another machine has shown its own key on its present link."""
    holds: dict[int, dict[int, bytes]] = field(default_factory=dict)
    """By version and cell: the digest of what it has been sent on its present link."""
    owes: set[SetOfACell] = field(default_factory=set)


class ReplicaRuntime(Runtime):
    """It is the machine's `Workers` too."""

    _config: AuditorConfig
    _keys: FileAuditorKeys
    _proofs: Proofs
    """Both are there from `use_workers` on."""

    def __init__(self, config: AuditorConfig) -> None:
        super().__init__(config)
        self._pool: list[_Worker] = []
        self._doors: dict[int, socket.socket] = {}
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        self._concentrators: set[Peer] = set()
        self._dealt: tuple[int, list[bool]] | None = None

    def use_workers(self, keys: FileAuditorKeys, proofs: Proofs) -> None:
        self._keys, self._proofs = keys, proofs
        self.every(TICK_S, self._tend)
        self._cleanup.callback(self._stop_workers)

    # The machine's side.

    def usually_have(self, cell: int) -> bool:
        return cell > 0 and bool(addresses_of_workers(self._config, self.membership.directory))

    def ask_for_seals(self, announce: m.Announce, of: SetOfACell) -> bool:
        if (worker := self._worker_with(of.cell, announce.version)) is None:
            return False
        if of not in worker.owes:
            worker.owes.add(of)
            worker.link.send(msgspec.msgpack.encode(w.AddUpSeals(announce, of)))
        return True

    def check_receipts(self, leader: Peer, request: m.CheckReceipts) -> bool:
        if worker := self._worker_with(request.cell, self.membership.fleet.version):
            worker.link.send(msgspec.msgpack.encode(w.CheckReceipts(leader, request)))
        return worker is not None

    def _worker_with(self, cell: int, version: int) -> _Worker | None:
        if (number := w.owner_of(cell, self._are_up())) is None:
            return None
        worker = self._pool[number]
        if cell not in worker.holds.get(version, ()):
            self._give_cells(number, version)
        return worker if cell in worker.holds.get(version, ()) else None

    # The concentrators' side.

    def connected(self, peer: Peer) -> None:
        super().connected(peer)
        if peer.role == "concentrator":
            self._concentrators.add(peer)
            self._tell_of_workers([peer])

    def disconnected(self, peer: Peer) -> None:
        super().disconnected(peer)
        self._concentrators.discard(peer)

    def _tell_of_workers(self, peers: list[Peer]) -> None:
        if self._pool:
            self.send(peers, m.Workers([each.address if each.is_up else None for each in self._pool]))

    def _open_links(
        self, listener: socket.socket | None, stack: ExitStack
    ) -> dict[Role, Links | BrokerLinks | Pairs]:
        assert listener
        posts = KeptPosts(self._config, Signer.of_node(self._config, self.membership))
        mirror = Mirror(self._config.data_dir, lambda: self.membership.directory)
        keeper = stack.enter_context(ThreadPoolExecutor(1, "posts"))  # so that they never hold up the log

        def keep(frame: bytes) -> asyncio.Future[bytes]:
            return self._loop.run_in_executor(
                keeper, mirror.take if frame.startswith(OFFER) else posts.take, frame
            )

        links = ReplicaLinks(self._loop, self._config, self.membership, listener, self, self._doors, keep)
        return dict.fromkeys(get_args(Role), stack.enter_context(closing(links)))

    # Keeping the workers going.

    def _deliver(self, peer: Peer, message: m.Message) -> None:
        """A revoked coordinator may still bring the directory, since it may be the only one that has it."""
        if self.membership.offer_revokes(peer) and not isinstance(message, m.NewDirectory):
            return self.drop("revoked", peer)
        super()._deliver(peer, message)
        if isinstance(message, m.NewDirectory) and self._pool:
            self._deal()

    def _tend(self) -> None:
        for address in addresses_of_workers(self._config, self.membership.directory)[len(self._pool) :]:
            self._pool.append(self._new_worker(len(self._pool), address))
        for number, worker in enumerate(self._pool):
            worker.link.tick()
            worker.silent_s += TICK_S
            if worker.silent_s > _GIVE_UP_S:
                worker.link.hang_up("silent")
            elif worker.silent_s > _SILENCE_S:
                self._set_down(number, "silent")
        self._deal()

    def _deal(self) -> None:
        """Gives each worker its cells, and only then sends concentrators to it."""
        version, are_up = dealt = self.membership.fleet.version, self._are_up()
        if dealt != self._dealt and not self._keys.problem():
            is_news, self._dealt = self._dealt is None or self._dealt[1] != are_up, dealt
            for number in range(len(self._pool)):
                self._give_cells(number, version)
            self._tell_of_workers([*self._concentrators] if is_news else [])

    def _are_up(self) -> list[bool]:
        return [worker.is_up for worker in self._pool]

    def _give_cells(self, number: int, version: int) -> None:
        """They are those that it has, or will have once it is up."""
        worker, are_up = self._pool[number], self._are_up()
        is_a_stranger = worker.address and not worker.is_introduced
        if worker.link.is_lost or is_a_stranger or (kept := self._keys.for_workers(version)) is None:
            return
        (directory, secret), are_up[number] = kept, True
        held = {digest for digests in worker.holds.values() for digest in digests.values()}
        own = worker.holds.setdefault(version, {})
        cells: dict[int, bytes | w.CellParts] = {}
        for cell in directory.cells.keys() - own.keys():
            if w.owner_of(cell, are_up) == number:
                own[cell] = cells[cell] = directory.cells[cell].fleet.digest
                if own[cell] not in held:
                    cells[cell] = w.CellParts(
                        directory.for_hosts(cell), directory.cells[cell].keys.exchange_keys
                    )
        worker.holds = newest_few(worker.holds)
        worker.link.send(msgspec.msgpack.encode(w.TakeCells(version, secret, cells)))

    def _hear(self, number: int, frame: memoryview) -> None:
        """Whatever goes wrong ends the link, so that the worker's cells go elsewhere."""
        try:
            self._take(number, _decoder.decode(frame))
        except msgspec.DecodeError as error:
            raise Rejected("it runs another release") from error
        except Rejected:
            raise
        except Exception as error:
            self.drop("error", None, error)
            raise Rejected("error") from error

    def _take(self, number: int, said: w.FromAWorker) -> None:
        worker = self._pool[number]
        worker.silent_s = 0.0
        match said:
            case w.Introduction():
                check_introduction(said, worker.link.binding, worker.address, self._config)
                worker.is_introduced = True
                self._give_cells(number, self.membership.fleet.version)
            case _ if worker.address and not worker.is_introduced:
                raise Rejected("it shows no key of its own; upgrade it")
            case w.Alive() if not worker.holds:
                self._give_cells(number, self.membership.fleet.version)
            case w.Alive(is_ready=True) if not worker.is_up:
                log.info("a worker is up again", extra={"fields": {"worker": worker.address or number}})
                worker.is_up = True
            case w.LacksCells():
                self._give_cells(number, said.version)
            case w.Proved():
                self._proofs.note_proved(said.sender, said.asked, said.proved)
            case w.ReceiptsChecked():
                self.send([said.leader], said.answer)
            case w.SealsAddedUp():
                worker.owes.discard(said.of)
                self._proofs.note_seals(said.of, said.seals, said.commitments)

    def _lose(self, number: int, reason: str | None) -> None:
        worker = self._pool[number]
        worker.holds, worker.owes, worker.silent_s = {}, set(), 0.0
        worker.is_introduced = False
        self._end_process(number)
        self._set_down(number, reason)

    def _set_down(self, number: int, reason: str | None) -> None:
        worker = self._pool[number]
        if worker.is_up and self._node:
            fields = {"worker": worker.address or number, "reason": reason}
            log.warning("a worker is down, so the others have its cells", extra={"fields": fields})
        worker.is_up = False

    def _new_worker(self, number: int, address: str) -> _Worker:
        config = self._config
        reach: Callable[[], Awaitable[socket.socket]]
        reach = partial(connect, address, config) if address else partial(self._start_process, number)
        hear, lost = partial(self._hear, number), partial(self._lose, number)
        link = LinkToAWorker(self._loop, self.membership, config.peer, reach, _GIVE_UP_S, hear, lost)
        return _Worker(address, link, 0.0 if address else -_TO_START_S)

    async def _start_process(self, number: int) -> socket.socket:
        """It ends by itself when its link to the replica does."""
        link, its_link = socket.socketpair()
        self._doors[number], its_door = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with its_link, its_door:
            descriptors = its_link.fileno(), its_door.fileno()
            words = "-P", "-m", "hushgrid.services.auditor.worker", self._config.source, number, *descriptors
            self._processes[number] = subprocess.Popen(
                [sys.executable, *map(str, words)], stdin=subprocess.DEVNULL, pass_fds=descriptors
            )
        for own in (link, self._doors[number]):
            own.setblocking(False)
        return link

    def _end_process(self, number: int) -> None:
        if door := self._doors.pop(number, None):
            door.close()
        if process := self._processes.pop(number, None):
            process.kill()
            process.wait()

    def _stop_workers(self) -> None:
        for worker in self._pool:
            worker.link.hang_up()
