"""The relay in front of an etcd member knows its callers, and holds back only those that are cut off."""

import json
import os
import socket
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

import pytest

from hushgrid_testbed.chaos import relay
from hushgrid_testbed.chaos.conditions import Conditions
from tests.support import PATIENCE_S, free_port


def test_a_cut_holds_back_its_member_without_a_walk_through_every_socket_of_the_machine(
    tmp_path, monkeypatch
):
    """This process stands for the etcd of member 1."""
    read_text, read = Path.read_text, []
    monkeypatch.setattr(Path, "read_text", lambda path, **more: read.append(path) or read_text(path, **more))
    monkeypatch.setattr(relay, "children", lambda _: [os.getpid()])
    (tmp_path / "processes.json").write_text(json.dumps([{"role": "ledger", "index": 1, "pid": 0}]))
    with ExitStack() as stack:
        etcd, port = stack.enter_context(socket.create_server(("127.0.0.1", 0))), free_port()
        ports, cut = {"ledger-0": (port, etcd.getsockname()[1])}, {("ledger-1", "ledger-0")}
        relay.Relay(SimpleNamespace(root=tmp_path), "ledger-0", lambda: Conditions({}, ports, frozenset(cut)))
        stack.enter_context(socket.create_connection(("127.0.0.1", port))).sendall(b"vote")
        heard = stack.enter_context(etcd.accept()[0])
        heard.settimeout(0.5)
        with pytest.raises(TimeoutError):
            heard.recv(4)
        cut = {("ledger-2", "ledger-0")}
        heard.settimeout(PATIENCE_S)
        assert heard.recv(4) == b"vote"
    assert Path("/proc/net/tcp") not in read


def test_ports_that_no_socket_joins_have_no_inode():
    assert relay.inode_of(free_port(), free_port()) is None
