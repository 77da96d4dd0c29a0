"""Stands in front of an etcd member's Raft port, so that members can be cut off from each other.

etcd's own sockets are out of reach. The relay asks the kernel which member is calling, and holds back
the bytes that would cross a cut. It runs in the member's process, so it pauses and dies with it.
"""

import socket
import struct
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
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST = 4, 20, 1
_QUESTION = struct.Struct("=IHH8x BB2xi 4s16s16s4xq")
"""`nlmsghdr`, then `inet_diag_req_v2`. See sock_diag(7)."""
_ANSWER = struct.Struct("=4xH10x 68xI")
"""The type in `nlmsghdr`, and the inode in `inet_diag_msg`."""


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
        caller = f"socket:[{inode_of(port, self._port)}]"
        processes = msgspec.json.decode((self._run.root / "processes.json").read_bytes(), type=list[_Process])
        for member in (process for process in processes if process.role == role_of(self._name)):
            for etcd in children(member.pid):
                for descriptor in Path(f"/proc/{etcd}/fd").glob("*"):
                    with suppress(OSError):
                        if str(descriptor.readlink()) == caller:
                            return f"{member.role}-{member.index}"
        return None


def inode_of(port: int, far_port: int) -> int | None:
    """Returns the inode of the socket that joins those ports of the loopback address.

    /proc/net/tcp has it too, but takes seconds to read on a machine with many sockets, and Raft would wait.
    """
    ports, address, anything = struct.pack("!HH", port, far_port), socket.inet_aton(_LOOPBACK), -1
    header = _QUESTION.size, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST
    wanted = socket.AF_INET, socket.IPPROTO_TCP, anything, ports, address, address, anything
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
        kernel.send(_QUESTION.pack(*header, *wanted))
        kind, inode = _ANSWER.unpack_from(kernel.recv(_CHUNK_BYTES))
    return int(inode) if kind == _SOCK_DIAG_BY_FAMILY else None


def _pump(source: socket.socket, sink: socket.socket, parted: Callable[[], bool]) -> None:
    with suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(_CHUNK_BYTES):
            while parted():
                time.sleep(_LOOK_EVERY_S)
            sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)
