"""A coordinator takes no hang-up for a replica's answer."""

import socketserver
import threading
from contextlib import suppress

import pytest

from hushgrid.fleet.names import Peer
from hushgrid.ledger.signer import Signer
from hushgrid.transport.deposits import Deposits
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
