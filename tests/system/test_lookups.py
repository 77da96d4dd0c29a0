"""A dead name server holds up no dial to a name that has been known."""

import asyncio
import socket
import ssl
import threading
from types import SimpleNamespace

import httpx
import pytest

from hushgrid.ledger.gateway import http_client
from hushgrid.system import lookups, tcp

NAME = "ops.coop.test"


@pytest.fixture
def names(monkeypatch):
    """A name server, which answers only while `is_alive` is set."""
    server = SimpleNamespace(is_alive=threading.Event(), address="127.0.0.1", asked=0)
    real = socket.getaddrinfo

    def getaddrinfo(name, *arguments, **options):
        if name == NAME:
            server.asked += 1
            server.is_alive.wait()
            if not (name := server.address):
                raise socket.gaierror("no such name")
        return real(name, *arguments, **options)

    monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
    monkeypatch.setattr(lookups, "_known", {})
    monkeypatch.setattr(lookups, "_latest", {})
    server.is_alive.set()
    yield server
    server.is_alive.set()
    for look_up in lookups._latest.values():
        look_up.ended.result()


def test_a_dial_goes_on_with_the_last_answer(names):
    lookups.addresses_of(NAME, None)
    names.is_alive.clear()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        for _ in range(3):
            with asyncio.run(tcp.connect(f"{NAME}:{listener.getsockname()[1]}")) as dialled:
                assert dialled.getpeername() == listener.getsockname()
    assert names.asked == 2


def test_a_machine_that_has_moved_is_found_and_a_failed_look_up_forgets_nothing(names, monkeypatch):
    monkeypatch.setattr(lookups, "_PROMPT_S", 60.0)
    assert lookups.addresses_of(NAME, None) == ["127.0.0.1"]
    names.address = "127.0.0.2"
    assert lookups.addresses_of(NAME, None) == ["127.0.0.2"]
    names.address = None
    assert lookups.addresses_of(NAME, None) == ["127.0.0.2"]


def test_a_first_look_up_outlasts_the_dials_that_give_up(names):
    names.is_alive.clear()
    with http_client(ssl.create_default_context()) as client, pytest.raises(httpx.ConnectTimeout):
        client.get(f"https://{NAME}:1", timeout=0.01)
    with pytest.raises(TimeoutError):
        asyncio.run(asyncio.wait_for(tcp.connect(f"{NAME}:1"), 0.01))
    first = lookups._latest[NAME]
    names.is_alive.set()
    assert first.ended.result() is None and names.asked == 1
    names.is_alive.clear()
    assert lookups.addresses_of(NAME, 0.01) == ["127.0.0.1"]


def test_a_name_with_no_address_is_named(names):
    names.address = None
    with pytest.raises(OSError, match=f"{NAME} has no address"):
        asyncio.run(tcp.connect(f"{NAME}:1"))
