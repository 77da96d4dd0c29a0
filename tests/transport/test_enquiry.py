"""The enrolment authority's questions to a running node."""

import contextlib
import ssl
import time

from hushgrid.fleet.authority import certificate_pem, key_pem
from hushgrid.fleet.identity import tls_context
from hushgrid.transport.framing import HEADER_BYTES
from tests.transport.support import AUDITOR, Network


def test_a_node_tells_the_time_behind_an_offer_that_fills_its_socket(tmp_path):
    net, pem = Network(tmp_path / "fleet"), tmp_path / "authority.pem"
    pem.write_bytes(key_pem(net.made.authority.key) + certificate_pem(net.made.authority.certificate))
    auditor, offer, received = net.start(AUDITOR), bytes(16 << 20), bytearray()
    auditor.membership.waiting_offer = lambda: offer
    call = net.call_securely(auditor, tls_context(ssl.PROTOCOL_TLS_CLIENT, pem, pem, pem))
    call.send(bytes(HEADER_BYTES))
    expected = 3 * HEADER_BYTES + len(auditor.membership.signed) + len(offer) + 8

    def has_ended():
        with contextlib.suppress(ssl.SSLWantReadError):
            while piece := call.recv(1 << 20):
                received.extend(piece)
        return auditor.dropped or len(received) == expected

    net.until(has_ended)
    net.close()
    assert not auditor.dropped and abs(int.from_bytes(received[-8:]) - time.time()) < 600
