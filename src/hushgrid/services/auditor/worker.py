"""A worker of the auditor as a real process. `protocol.auditor.workers` says what it does.

It answers its own replica and any concentrator. It has its cells and its secret only from that replica, and
forgets both with the link. So nobody who holds no more than its files can have a seal added up.
"""

import asyncio
import contextlib
import gc
import logging
import os
import signal
import socket
import sys
import time
from collections import Counter, deque
from collections.abc import Iterator
from functools import partial
from itertools import islice
from pathlib import Path
from typing import Any

import msgspec
import uvloop

from hushgrid.fleet.directory import Directory, open_directory
from hushgrid.fleet.directory.held import Cell
from hushgrid.fleet.directory.roll import Keys, encode_keys
from hushgrid.fleet.exchange import ExchangeKey
from hushgrid.fleet.fleet import Fleet
from hushgrid.fleet.identity import CERTIFICATE_FILE, KEY_FILE, Identity
from hushgrid.fleet.names import Credential, Peer, peer_name
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor import workers as w
from hushgrid.protocol.auditor.auditor import KEYS_AT_ONCE, newest_few
from hushgrid.protocol.auditor.proofs import Proofs, Secrets
from hushgrid.protocol.auditor.receipts import check_receipts
from hushgrid.services.auditor.config import AuditorConfig
from hushgrid.services.auditor.worker_keys import NAMED_FILE, introduction, line_naming, workers_key
from hushgrid.services.proof_tables import make_proof_tables
from hushgrid.system.errors import BadInput, Rejected
from hushgrid.system.files import Watch
from hushgrid.system.logs import log_to_stderr
from hushgrid.system.process import tune_process
from hushgrid.transport.acceptor import Acceptor
from hushgrid.transport.agreed_keys import AgreedKeys
from hushgrid.transport.config import load_config
from hushgrid.transport.handed_callers import HandedCallers
from hushgrid.transport.link import BULK_CHUNK_BYTES, Link
from hushgrid.transport.link_clock import TICK_S
from hushgrid.transport.membership import KEPT_KEY_FILE
from hushgrid.transport.peers import PROOFS_QUEUE_BYTES, QUEUE_BYTES, objection
from hushgrid.transport.worker_links import BetweenServers

_ALIVE_EVERY_S = 0.5
_OBJECTS_BETWEEN_COLLECTIONS = 200_000  # it makes a few for each proof, and hardly a cycle

_decoder: msgspec.msgpack.Decoder[w.ToAWorker] = msgspec.msgpack.Decoder(w.ToAWorker)

log = logging.getLogger("hushgrid.services.auditor.worker")


class OwnCells:
    """The cells that a worker has been given over one link, and their proofs."""

    def __init__(self, config: AuditorConfig, identity: Identity) -> None:
        self._data_dir = config.data_dir
        self._authority = identity.authority
        self._versions: dict[int, dict[int, tuple[Fleet, Secrets]]] = {}
        self._to_prepare: deque[Iterator[object]] = deque()
        self.proofs = Proofs(self.cell_in)
        self.is_ready = False

    def cell_in(self, version: int, cell: int) -> tuple[Fleet, Secrets] | None:
        return self._versions.get(version, {}).get(cell)

    def take(self, given: w.TakeCells) -> list[Directory]:
        """Returns those that were new, as their hosts hold them."""
        held = {each[0].digest: each for cells in self._versions.values() for each in cells.values()}
        own, opened = self._versions.setdefault(given.version, {}), []
        agreed = AgreedKeys(self._data_dir, ExchangeKey(given.secret))
        for number, parts in given.cells.items():
            if isinstance(parts, bytes):
                own[number] = held[parts]
                continue
            opened.append(directory := open_directory(parts.signed, self._authority))
            keys = encode_keys(Keys(exchange_keys=parts.exchange_keys))
            cell = Cell(directory.cells[number].roll, directory.fleet, keys)
            own[number] = cell.fleet, Secrets(partial(agreed.seal_key, cell), cell.exchange_key, blur_key=b"")
            self._to_prepare.append(self.proofs.work_ahead(*own[number]))
        self._versions = newest_few(self._versions)
        return opened

    def check_receipts(self, request: m.CheckReceipts) -> m.ReceiptsChecked:
        return check_receipts(
            request, (self.cell_in(each, request.cell) for each in sorted(self._versions)[::-1])
        )

    def prepare_a_little(self) -> bool:
        """Returns whether there is more to do."""
        if self._to_prepare and not list(islice(self._to_prepare[0], KEYS_AT_ONCE)):
            self._to_prepare.popleft()
        if self._versions and not (self._to_prepare or self.is_ready):
            self.is_ready = True
            log.info("ready")
        return bool(self._to_prepare)


class Worker(BetweenServers):
    def __init__(
        self, loop: asyncio.AbstractEventLoop, config: AuditorConfig, listener: socket.socket
    ) -> None:
        self.loop = loop
        self._config = config
        self._is_local = isinstance(listener, HandedCallers)
        self._keys_watch = Watch(config.keys / KEY_FILE, config.keys / CERTIFICATE_FILE)
        self._identity = _identity_of(config)
        self._own_key = None if self._is_local else workers_key(config.data_dir)
        if self._own_key:
            log.info("its line for the replica's %s is: %s", NAMED_FILE, line_naming("HOST", self._own_key))
        self._acceptor = Acceptor(self, listener, config.limits, self._new_link)
        self._replica: Link | None = None
        self._concentrators: dict[Peer, Link] = {}
        self._cells = OwnCells(config, self._identity)
        self._directory: Directory | None = None
        """One with the newest charter that it has seen, which says whose certificates are revoked."""
        self._alive_at = 0.0
        self._is_preparing = False
        self._dropped: Counter[str] = Counter()
        loop.call_soon(self._tick)

    def answer_the_replica(self, connection: socket.socket) -> None:
        self._replica = self._new_link()
        self._replica.start(connection)

    # Its links.

    def admit(self, link: Link, credential: Credential) -> None:
        is_the_replica = credential.peer == self._config.peer and (
            link is self._replica or not self._is_local
        )
        if not (is_the_replica or credential.peer.role == "concentrator"):
            raise Rejected("wrong_peer")
        if self._directory and (reason := objection(self._directory, credential)):
            raise Rejected(reason)
        link.deframer.limit_bytes = PROOFS_QUEUE_BYTES if is_the_replica else QUEUE_BYTES
        link.chunk_bytes = BULK_CHUNK_BYTES

    def link_up(self, link: Link) -> None:
        if link is self._replica:
            return
        self._acceptor.forget(link)
        is_the_replica = link.peer == self._config.peer
        if old := self._replica if is_the_replica else self._concentrators.get(link.peer):
            old.close()
        if is_the_replica:
            self._replica = link
            assert self._own_key
            self._tell(introduction(self._own_key, link.binding))
        else:
            self._concentrators[link.peer] = link

    def link_closed(self, link: Link, reason: str | None) -> None:
        if link is self._replica:
            self._replica, self._cells = None, OwnCells(self._config, self._identity)
            if self._is_local:
                self.loop.stop()
        elif link.up:
            del self._concentrators[link.peer]
        else:
            self._acceptor.forget(link)
        if reason:
            self._drop(reason)

    def link_frame(self, link: Link, frame: memoryview) -> None:
        try:
            if link is self._replica:
                self._obey(_decoder.decode(frame))
            else:
                self._hear(link, m.decode(frame))
        except (Rejected, m.Malformed, msgspec.DecodeError) as error:
            self._drop(str(error) if isinstance(error, Rejected) else "malformed")
            if link is self._replica:
                link.close()
        self._say_that_it_is_alive()  # a turn of all its links may take seconds

    # Its work.

    def _obey(self, order: w.ToAWorker) -> None:
        if isinstance(order, w.CheckReceipts):
            return self._tell(w.ReceiptsChecked(order.leader, self._cells.check_receipts(order.request)))
        if isinstance(order, w.AddUpSeals):
            rows, points = zip(*self._cells.proofs.add_up(order.announce, order.of), strict=True)
            return self._tell(w.SealsAddedUp(order.of, [it.data for it in rows], [it.data for it in points]))
        for directory in self._cells.take(order):
            if self._directory is None:
                make_proof_tables(directory.fleet.limits)
            if self._directory is None or directory.charter.version > self._directory.charter.version:
                self._directory = directory
        self._review()
        if not self._is_preparing:
            self._prepare()

    def _hear(self, link: Link, message: m.Message) -> None:
        if not isinstance(message, m.Proofs | m.AskSeals):
            raise Rejected("unexpected_message")
        announce, proofs = message.announce, self._cells.proofs
        if self._cells.cell_in(announce.version, message.cell) is None:
            return self._tell(w.LacksCells(announce.version))
        if seals := proofs.hear(link.peer, message):
            assert isinstance(message, m.AskSeals)
            if proved := proofs.of(link.peer, message).proved(message.participants):
                self._tell(w.Proved(link.peer, message, proved))
            link.send(m.encode(seals), QUEUE_BYTES)

    def _prepare(self) -> None:
        self._is_preparing = self._cells.prepare_a_little()
        if self._is_preparing:
            self.loop.call_soon(self._prepare)

    def _tell(self, said: w.FromAWorker) -> None:
        if self._replica and self._replica.up:
            self._replica.send(msgspec.msgpack.encode(said), QUEUE_BYTES)

    def _say_that_it_is_alive(self) -> None:
        if time.monotonic() >= self._alive_at + _ALIVE_EVERY_S:
            self._alive_at = time.monotonic()
            self._tell(w.Alive(self._cells.is_ready))

    def _tick(self) -> None:
        self.loop.call_later(TICK_S, self._tick)
        self._acceptor.tick()
        self._review()
        self._say_that_it_is_alive()
        if self._keys_watch.changed():
            with contextlib.suppress(BadInput):  # if they are half copied, they will change again
                self._identity = _identity_of(self._config)

    def _review(self) -> None:
        """One that called before there was a directory could do nothing, since there were no cells either."""
        for link in [*self._concentrators.values()]:
            if (
                self._directory
                and link.credential
                and (reason := objection(self._directory, link.credential))
            ):
                link.close(reason)

    def _drop(self, reason: str) -> None:
        self._dropped[reason] += 1
        if self._dropped[reason].bit_count() == 1:
            log.warning("dropped", extra={"fields": {"reason": reason, "count": self._dropped[reason]}})

    def _new_link(self) -> Link:
        return Link(self, self._identity.answering, None)


def _identity_of(config: AuditorConfig) -> Identity:
    """Like its replica, it goes on with the previous key while the new one is unusable."""
    try:
        return Identity(config.keys, config.peer)
    except BadInput:
        if not (kept := config.data_dir / KEPT_KEY_FILE).exists():
            raise
        return Identity(config.keys, config.peer, kept)


def serve(
    config: AuditorConfig, name: str, listener: socket.socket, replica: socket.socket | None = None
) -> None:
    """Runs until it is killed, since it has nothing to save. One that a replica has started ends with that.

    Any exception is our own bug. It ends the process, so that the others take its cells.
    """
    log_to_stderr(f"{peer_name(config.peer)} worker {name}", config.log_level)
    tune_process()
    gc.set_threshold(_OBJECTS_BETWEEN_COLLECTIONS)
    signal.signal(signal.SIGINT, signal.SIG_DFL)

    def fail(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        log.critical("the worker failed", exc_info=context.get("exception"))
        raise SystemExit(1)

    loop = uvloop.new_event_loop()
    loop.set_exception_handler(fail)
    worker = Worker(loop, config, listener)
    if replica:
        loop.call_soon(worker.answer_the_replica, replica)
    log.info("a worker has started", extra={"fields": {"pid": os.getpid()}})
    loop.run_forever()


def _main(config: str, number: str, link: str, door: str) -> None:
    replica, listener = socket.socket(fileno=int(link)), HandedCallers(fileno=int(door))
    for each in (replica, listener):
        each.setblocking(False)
    serve(load_config(Path(config), AuditorConfig), number, listener, replica)


if __name__ == "__main__":
    _main(*sys.argv[1:])
