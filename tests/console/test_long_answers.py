"""A stream or an export ends with its token, even if its client has stopped reading."""

import asyncio

import pytest

from hushgrid.console import stream
from hushgrid.console.access import Keyring
from hushgrid.console.app import build_app
from tests.console.support import Site


@pytest.mark.parametrize("path", ["/api/stream", "/api/export"])
def test_a_revoked_client_that_reads_nothing_gives_up_its_place(site: Site, monkeypatch, path: str) -> None:
    monkeypatch.setattr(stream, "MAX_STREAMS", 1)
    site.commit()
    board, keyring = site.board(), Keyring(site.http.tokens)
    site.refresh(board)
    app = build_app(board, keyring, site.http)
    headers = [(b"authorization", f"Bearer {site.secrets['operator']}".encode())]
    scope = {"type": "http", "method": "GET", "path": path, "query_string": b"", "headers": headers}

    async def ask_and_read_nothing() -> tuple[int, asyncio.Task]:
        sent, is_stuck, never = [], asyncio.Event(), asyncio.Event()

        async def send(message: dict) -> None:
            sent.append(message)
            if "body" in message:
                is_stuck.set()
                await never.wait()

        answering = asyncio.create_task(app(dict(scope), never.wait, send))
        await is_stuck.wait()
        return sent[0]["status"], answering

    async def story() -> None:
        status, stuck = await ask_and_read_nothing()
        assert (status, (await ask_and_read_nothing())[0]) == (200, 429)
        keyring.tokens = ()
        await asyncio.wait([stuck], timeout=30)
        keyring.tokens = site.http.tokens
        assert (await ask_and_read_nothing())[0] == 200

    asyncio.run(story())
