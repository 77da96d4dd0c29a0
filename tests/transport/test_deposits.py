"""A coordinator takes no hang-up for a replica's answer, and does not keep waiting for a silent one."""

import socketserver
import threading
import time
from contextlib import suppress

import pytest

from hushgrid.fleet.names import Peer
from hushgrid.ledger.signer import Signer
from hushgrid.transport.deposits import Deposits
from tests.support import eventually
from tests.transport.support import config_of, provision_small


@pytest.mark.parametrize("is_up", [True, False])
def test_a_hang_up_is_no_answer(tmp_path, is_up):
    made = provision_small(tmp_path)
    replica = Signer.from_files(config_of(made, Peer("auditor", 0))).identity()

    class HangsUp(socketserver.BaseRequestHandler):
        """It is a replica that knows only plain TLS, or a proxy with nothing behind it."""

        def handle(self):
            with suppress(OSError):
                if is_up:
                    replica.answering.wrap_socket(self.request, server_side=True).close()
                else:
                    self.request.recv(1)

    with socketserver.TCPServer(("127.0.0.1", 0), HangsUp) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        dial = {"auditor-0": f"127.0.0.1:{server.server_address[1]}"}
        signer = Signer.from_files(config := config_of(made, Peer("coordinator", 0), dial=dial))
        got = [*Deposits(config, signer.identity, signer.directory).answers_to(b"posts", 60)]
        server.shutdown()
    assert got == []


class ToTwo(Deposits):
    """Replica 0 answers at once, and replica 1 once it is `awake`."""

    def __init__(self):
        super().__init__(None, None, None)
        self.awake = threading.Event()

    def replicas(self):
        return {Peer("auditor", 0): "", Peer("auditor", 1): ""}

    def _call(self, peer, address, frame):
        if peer.number:
            self.awake.wait()
        return bytes([peer.number])


def test_a_silent_replica_is_waited_for_once_and_again_when_it_is_back(monkeypatch):
    deposits, later_s = ToTwo(), 0.0
    monkeypatch.setattr("hushgrid.transport.deposits.monotonic", lambda: time.monotonic() + later_s)
    assert next(deposits.answers_to(b"posts", 30)) == b"\0"
    later_s += 30
    thaw = threading.Timer(20, deposits.awake.set)
    thaw.start()
    assert [*deposits.answers_to(b"posts", 30)] == [b"\0"]
    thaw.cancel()
    deposits.awake.set()
    eventually(lambda: len([*deposits.answers_to(b"posts", 30)]) == 2)
