"""N164: an export went on after its token was revoked. N165: `hushgrid token` opened a config to all."""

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
from tests.console.support import Site, answers, bearer, command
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
