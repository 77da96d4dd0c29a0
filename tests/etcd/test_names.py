"""Members may go by any name that a resolver takes."""

import socket
import ssl
import threading
from types import SimpleNamespace

import httpx
import pytest

from hushgrid.ledger.gateway import client_context
from hushgrid.system.config import load_table
from hushgrid_etcd.clients import Clients
from hushgrid_etcd.config import Address, MemberConfig
from hushgrid_etcd.provision import provision
from hushgrid_etcd.rules import Status
from hushgrid_etcd.status import StatusServer
from tests.support import free_port


def member_config(folder, members):
    return load_table(provision(folder, members, [folder] * 3, tls=True).member_files[0], MemberConfig)


def test_a_final_dot_is_in_no_certificate_and_in_no_handshake(tmp_path):
    config, asked = member_config(tmp_path, [Address(f"{name}.example.") for name in "abc"]), []
    server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server.load_cert_chain(config.cert_file, config.key_file)
    server.sni_callback = lambda _link, name, _context: asked.append(name)
    near, far = socket.socketpair()
    with server.wrap_socket(far, server_side=True, do_handshake_on_connect=False) as link:
        (answering := threading.Thread(target=link.do_handshake)).start()
        with client_context(config.ca_file, None, None).wrap_socket(
            near, server_hostname="a.example."
        ) as own:
            answering.join()
            assert own.getpeercert()["subjectAltName"] == (("DNS", "a.example"),)
    assert asked == ["a.example"]


@pytest.mark.parametrize("address", ["127.0.0.1", "::1"])
def test_a_member_that_has_a_name_tells_its_status_in_both_families(address):
    members = Address("a.example", status_port=free_port()), Address("b.example"), Address("c.example")
    config = MemberConfig(0, members)
    status = Status(number=0, peer_urls=config.peer_urls, state="waiting")
    with StatusServer(
        config, lambda: status, SimpleNamespace(answer=lambda _: None), Clients(config)
    ) as server:
        url = config.url(address, config.address.status_port)
        try:
            assert httpx.get(f"{url}/status", trust_env=False).json()["state"] == "waiting"
        finally:
            server.shutdown()
