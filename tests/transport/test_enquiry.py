"""The enrolment authority's questions to a running node."""

import contextlib
import gc
import os
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from hushgrid.authority.enquiry import Enquiry
from hushgrid.fleet.authority import certificate_pem, key_pem
from hushgrid.fleet.directory.drafts import sign_next
from hushgrid.fleet.directory.splitting import draft_of
from hushgrid.fleet.identity import tls_context
from hushgrid.transport.framing import HEADER_BYTES
from tests.transport.support import AUDITOR, Network, next_version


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


def calling(net, folder):
    """Returns what makes one call to the auditor, from another thread, while the network runs."""
    authority = net.made.authority
    (folder / "authority.key").write_bytes(key_pem(authority.key))
    (folder / "authority.crt").write_bytes(certificate_pem(authority.certificate))
    enquiry = Enquiry(
        folder, authority.key.public_key(), {AUDITOR: net.made.directory.address(AUDITOR)}, lambda _: False
    )

    def call(method, *arguments):
        with ThreadPoolExecutor(1) as thread:
            asking = thread.submit(method, enquiry, *arguments)
            net.until(asking.done)
        return asking.result()

    return call


def with_a_part_of(size, made):
    draft = draft_of(next_version(made.directory))
    first, *others = draft.cells
    cells = [first._replace(keys=replace(first.keys, notes=os.urandom(size))), *others]
    return sign_next(made.authority.key, draft._replace(cells=cells), 2)


@pytest.mark.slow
def test_the_authority_waits_longer_for_a_large_directory_than_for_a_small_one(tmp_path):
    net = Network(tmp_path / "fleet")
    auditor, news = net.start(AUDITOR), with_a_part_of(32 << 20, net.made)
    auditor.membership.take_offer = lambda _: time.sleep(5.5)  # as on a slow line
    answers = calling(net, tmp_path)(Enquiry.offer, news.index, news.by_hash().get)
    net.close()
    assert AUDITOR in answers


def test_an_offer_is_on_disk_when_it_is_acknowledged_and_a_restored_authority_gets_it_back(tmp_path):
    net = Network(tmp_path / "fleet", hosts=12, cell_hosts=4)
    auditor, news, call = net.start(AUDITOR), with_a_part_of(3 << 20, net.made), calling(net, tmp_path)
    assert call(Enquiry.offer, news.index, lambda _: None) == {}
    assert call(Enquiry.offer, news.index, news.by_hash().get) == {AUDITOR: 1}
    auditor.close()
    del auditor.membership, auditor.links  # or the next would share its directories, and read no file
    gc.collect()
    assert net.start(AUDITOR).membership.fleet.version == 1
    assert call(Enquiry.ask)[AUDITOR].signed_index == news.index
    assert call(Enquiry.fetch)[AUDITOR].parts == news.by_hash()
    net.close()


def test_an_offer_that_is_adopted_in_mid_call_is_not_missed(tmp_path):
    net = Network(tmp_path / "fleet")
    membership, news = net.start(AUDITOR).membership, with_a_part_of(16, net.made)
    call, waiting_offer = calling(net, tmp_path), membership.waiting_offer
    assert call(Enquiry.offer, news.index, news.by_hash().get) == {AUDITOR: 1}

    def once_adopted():
        membership.adopt(waiting_offer())
        return waiting_offer()

    membership.waiting_offer = once_adopted
    held = call(Enquiry.ask)[AUDITOR]
    net.close()
    assert held.signed_index == news.index
