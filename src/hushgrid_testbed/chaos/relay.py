"""Stands in front of an etcd member's Raft port, so that members can be cut off from each other.

etcd's own sockets are out of reach. The relay finds out from /proc which member is calling, and holds back
the bytes that would cross a cut. It runs in the member's process, so it pauses and dies with it.
"""

import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from pathlib import Path

import msgspec

from hushgrid_testbed.chaos.conditions import Conditions
from hushgrid_testbed.chaos.storms import role_of
from hushgrid_testbed.cluster.meter import children
from hushgrid_testbed.cluster.run_folder import RunFolder

_LOOPBACK = "127.0.0.1"
_LOOK_EVERY_S = 0.02
_CHUNK_BYTES = 1 << 16


class _Process(msgspec.Struct):
    role: str
    index: int
    pid: int


class Relay:
    def __init__(self, run: RunFolder, name: str, conditions: Callable[[], Conditions]) -> None:
        self._run, self._name, self._conditions = run, name, conditions
        self._port, self._etcd_port = conditions().relays[name]
        self._listener = socket.create_server((_LOOPBACK, self._port))
        threading.Thread(target=self._answer, daemon=True).start()

    def _answer(self) -> None:
        while True:
            with suppress(OSError):
                caller, (_, port) = self._listener.accept()
                threading.Thread(target=self._join, args=(caller, port), daemon=True).start()

    def _join(self, caller: socket.socket, port: int) -> None:
        who = cache(lambda: self._member_at(port))

        def parted(inward: bool) -> bool:
            cut = self._conditions().cut
            return bool(cut) and ((who(), self._name) if inward else (self._name, who())) in cut

        with suppress(OSError), caller, socket.create_connection((_LOOPBACK, self._etcd_port)) as etcd:
            back = threading.Thread(target=_pump, args=(etcd, caller, lambda: parted(False)), daemon=True)
            back.start()
            _pump(caller, etcd, lambda: parted(True))
            back.join()

    def _member_at(self, port: int) -> str | None:
        ends = [f"0100007F:{port:04X}", f"0100007F:{self._port:04X}"]
        rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
        sockets = {f"socket:[{row[9]}]" for row in rows if row[1:3] == ends}
        processes = msgspec.json.decode((self._run.root / "processes.json").read_bytes(), type=list[_Process])
        for member in (process for process in processes if process.role == role_of(self._name)):
            for etcd in children(member.pid):
                for descriptor in Path(f"/proc/{etcd}/fd").glob("*"):
                    with suppress(OSError):
                        if str(descriptor.readlink()) in sockets:
                            return f"{member.role}-{member.index}"
        return None


def _pump(source: socket.socket, sink: socket.socket, parted: Callable[[], bool]) -> None:
    with suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(_CHUNK_BYTES):
            while parted():
                time.sleep(_LOOK_EVERY_S)
            sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)
