"""N230: a request that held back its body was carried out long after its token had been revoked."""

import http.client
from contextlib import closing

import httpx
import pytest

from hushgrid.console.settings import split_listen
from tests.console.support import HOMES, Site, bearer, command
from tests.support import eventually


@pytest.mark.parametrize(
    ("framing", "early", "late"),
    [
        ({"Content-Length": "13"}, b"", b'{"out": true}'),
        ({"Transfer-Encoding": "chunked"}, b'd\r\n{"out": true}\r\n', b"0\r\n\r\n"),
    ],
    ids=["all of it", "N280: only its end"],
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
