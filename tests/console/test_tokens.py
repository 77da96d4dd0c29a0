"""A revoked token stops what it had begun, and `hushgrid token` keeps a config private."""

import http.client
import os
import socket
import threading
from contextlib import closing

import httpx
import pytest
import uvicorn

from hushgrid.console import audit
from hushgrid.console.access import Keyring
from hushgrid.console.app import build_app
from hushgrid.console.connections import Server
from hushgrid.console.settings import split_listen
from tests.console.support import HOMES, Site, answers, bearer, command
from tests.support import eventually


def test_an_export_is_cut_off_when_its_token_is_revoked(tmp_path, monkeypatch):
    site = Site(tmp_path)
    site.commit()
    site.refresh(board := site.board())
    keyring = Keyring(site.http.tokens)

    def lines(_records):
        yield b"before\n"
        keyring.tokens = ()
        yield b"after\n"

    monkeypatch.setattr(audit, "csv_lines", lines)
    settings = uvicorn.Config(build_app(board, keyring, site.http), lifespan="off", log_config=None)
    with closing(site.ledger), socket.create_server(split_listen(site.http.listen)) as listener:
        server = Server(settings, listener)
        (serving := threading.Thread(target=server.run)).start()
        try:
            eventually(lambda: answers(site.http.url))
            with pytest.raises(httpx.TransportError):
                httpx.get(
                    f"{site.http.url}/api/export", headers=bearer(site.secrets["operator"]), timeout=120
                )
        finally:
            server.should_exit = True
            serving.join()


@pytest.mark.parametrize("mode", [0o600, 0o640])
def test_a_config_keeps_its_mode_and_owner(tmp_path, mode):
    site = Site(tmp_path)
    site.ledger.close()
    site.config_file.chmod(mode)
    if os.geteuid() == 0:
        os.chown(site.config_file, 1234, 5678)
    before = site.config_file.stat()
    for action in ((), ("--revoke",)):
        assert command("token", site.config_file, "ana", *action) == 0
        after = site.config_file.stat()
        assert (after.st_mode, after.st_uid, after.st_gid) == (before.st_mode, before.st_uid, before.st_gid)


@pytest.mark.processes
@pytest.mark.parametrize(
    ("framing", "early", "late"),
    [
        ({"Content-Length": "13"}, b"", b'{"out": true}'),
        ({"Transfer-Encoding": "chunked"}, b'd\r\n{"out": true}\r\n', b"0\r\n\r\n"),
    ],
    ids=["all of it", "only its end"],
)
def test_a_body_that_comes_after_its_token_is_revoked_is_refused(tmp_path, capsys, framing, early, late):
    site = Site(tmp_path)
    site.commit()
    assert command("token", site.config_file, "eve", "--role", "operator") == 0
    headers = bearer(capsys.readouterr().out.split()[0])
    client = httpx.Client(base_url=site.http.url, headers=headers, timeout=120)
    link = http.client.HTTPConnection(*split_listen(site.http.listen), timeout=120)
    with closing(site.ledger), site.served(), client, closing(link):
        eventually(lambda: client.get("/api/controls").json()["generators"])
        headers |= {"Content-Type": "application/json", **framing}
        link.request("POST", f"/api/controls/generators/{HOMES}", None, headers | {"Expect": "100-continue"})
        assert link.sock.recv(1024).startswith(b"HTTP/1.1 100")
        link.send(early)
        assert command("token", site.config_file, "eve", "--revoke") == 0
        eventually(lambda: client.get("/api/controls").status_code == 401)
        link.send(late)
        assert link.getresponse().status == 401
        assert site.ledger.notice("grid") == b""
