"""Members may go by any name that a resolver takes."""

import socket
import ssl
import threading

from hushgrid.ledger.gateway import client_context
from hushgrid.system.config import load_table
from hushgrid_etcd.config import Address, MemberConfig
from hushgrid_etcd.provision import provision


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
