"""The enrolment authority's questions to a running node."""

import contextlib
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

from hushgrid.authority.certificates import Certificates
from hushgrid.authority.enquiry import ask_for_directories
from hushgrid.authority.register import Register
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


def test_the_authority_waits_longer_for_a_large_directory_than_for_a_small_one(tmp_path):
    net = Network(tmp_path / "fleet")
    register = Register(net.made.authority, net.made.directory, Certificates())
    register.save(tmp_path)
    auditor = net.start(AUDITOR)
    auditor.membership.take_offer = lambda _: time.sleep(5.5)  # as on a slow line
    with ThreadPoolExecutor(1) as thread:
        asking = thread.submit(ask_for_directories, tmp_path, register, [AUDITOR], bytes(32 << 20))
        net.until(asking.done)
    net.close()
    assert AUDITOR in asking.result()
