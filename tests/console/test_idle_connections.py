"""A crowd of idle connections keeps nobody from the console."""

import asyncio
import contextlib
import ssl
import threading
from collections.abc import Iterator
from pathlib import Path

import httpx
import pytest

from hushgrid.console.settings import split_listen
from hushgrid.system.process import allow_open_files
from tests.console.support import Site, bearer, records_in, write_certificate
from tests.support import PATIENCE_S, eventually

CROWD = 1300
"""More than the console has places for."""


def openings(secret: str) -> dict[str, bytes]:
    """What each kind of connection says before it falls silent. None waits for an answer."""
    form = "Content-Type: application/x-www-form-urlencoded\r\nContent-Length: 999"
    token = f"Authorization: Bearer {secret}"
    return {
        "idle": b"",
        "slow headers": b"GET /healthz HTTP/1.1\r\nHost: a\r\nX-Slow: ",
        "slow body": f"POST /openadr3/auth/token HTTP/1.1\r\nHost: a\r\n{form}\r\n\r\na".encode(),
        "queued requests": b"GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n" * 100,
        "idle with a token": f"GET /api/health HTTP/1.1\r\nHost: a\r\n{token}\r\n\r\nGET /".encode(),
        "half a handshake": b"\x16\x03\x01\x02\x00\x01",
    }


@contextlib.contextmanager
def crowd(address: tuple[str, int], opening: bytes) -> Iterator[None]:
    """Connections from the real client's own address, each opened again as soon as it is closed."""
    arrived, over = set(), threading.Event()

    async def loiter(number: int) -> None:
        while not over.is_set():
            with contextlib.suppress(OSError):
                reader, writer = await asyncio.open_connection(*address)
                with contextlib.closing(writer):
                    writer.write(opening)
                    arrived.add(number)
                    await reader.read()

    async def gather() -> None:
        loitering = [asyncio.create_task(loiter(number)) for number in range(CROWD)]
        await asyncio.to_thread(over.wait)
        for task in loitering:
            task.cancel()

    allow_open_files()
    thread = threading.Thread(target=asyncio.run, args=(gather(),))
    thread.start()
    try:
        eventually(lambda: len(arrived) == CROWD)
        yield
    finally:
        over.set()
        thread.join()


@pytest.mark.processes
@pytest.mark.parametrize("kind", openings(""))
def test_a_crowd_keeps_nobody_out_and_ends_no_stream(tmp_path: Path, kind: str, capfd) -> None:
    secure = kind == "half a handshake"
    site = Site(tmp_path, **({"cert_file": "tls.crt", "key_file": "tls.key"} if secure else {}))
    site.commit()
    write_certificate(tmp_path)
    trust = ssl.create_default_context(cafile=tmp_path / "tls.crt")
    secret = site.secrets["viewer"]
    options = {"headers": bearer(secret), "verify": trust, "timeout": PATIENCE_S}

    def status() -> int | None:
        with contextlib.suppress(httpx.TransportError):  # on a busy machine, it may be slower than the crowd
            return httpx.get(f"{site.http.url}/api/health", **options).status_code
        return None

    with site.served(verify=trust), httpx.stream("GET", f"{site.http.url}/api/stream", **options) as stream:
        records = records_in(stream)
        assert next(records)["interval"] == 0
        with crowd(split_listen(site.http.listen), openings(secret)[kind]):
            assert eventually(status, 60) == 200
            assert site.commit().hash == next(records)["hash"]
    assert "Traceback" not in capfd.readouterr().err
