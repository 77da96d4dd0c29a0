"""Who gets to see the page and to change things, over real sockets."""

import socket
import ssl
import subprocess
import urllib.request

import pytest

from hushgrid.services.home.page.access import SESSION_S, Sessions
from hushgrid.services.home.page.server import Request
from hushgrid.system.errors import BadInput
from tests.services.page.support import PASSWORD, Home, visit
from tests.support import eventually

PAUSE = {"pause": "on"}


@pytest.fixture
def home(tmp_path):
    return Home(tmp_path)


@pytest.mark.parametrize("password", ["", "wrong", PASSWORD[:-1], PASSWORD + "x", "pässword\x00"])
def test_a_wrong_password_gets_a_clear_error_and_changes_nothing(home, password):
    reply = visit(home.port, "/sign-in", {"password": password} | PAUSE)
    assert (reply.status, reply.cookie) == (403, "") and "Wrong password" in reply.text
    for cookie in ("", "hushgrid_home=", "hushgrid_home=forged\xe9", f"hushgrid_home={PASSWORD}"):
        assert "Battery" not in visit(home.port, Cookie=cookie).text
        assert "Sign in first" in visit(home.port, "/choose", PAUSE, Cookie=cookie).text
    assert home.is_unchanged()


def test_the_right_password_opens_the_page_until_signing_out(home):
    cookie = home.sign_in().cookie
    page = visit(home.port, Cookie=f"other=1; {cookie}").text
    assert "Battery" in page and "&lt;script&gt;" in page
    refused = visit(home.port, "/choose", PAUSE | {"battery/reserve_percent": "120"}, Cookie=cookie)
    assert refused.status == 400 and "must be a number from 0 to 99" in refused.text and home.is_unchanged()
    assert visit(home.port, "/choose", PAUSE, Cookie=cookie).status == 303 and not home.is_unchanged()
    visit(home.port, "/sign-out", {}, Cookie=cookie)
    assert "Battery" not in visit(home.port, Cookie=cookie).text


def test_guessing_is_stopped_but_not_an_open_session(home):
    cookie = home.sign_in().cookie
    assert [home.sign_in("guess").status for _ in range(6)] == [403] * 5 + [429]
    right = home.sign_in()
    assert right.cookie == "" and "Too many wrong passwords" in right.text
    assert "Battery" in visit(home.port, Cookie=cookie).text


def test_guessing_from_many_addresses_is_stopped_too_and_waits_and_sessions_end():
    now = [0.0]
    sessions = Sessions(PASSWORD, lambda: now[0])
    token = sessions.open("10.0.0.1", PASSWORD)
    for number in range(25):
        assert sessions.wait_s(f"10.0.1.{number}") == 0
        sessions.open(f"10.0.1.{number}", "guess")
    assert sessions.wait_s("10.0.2.1") == 300
    now[0] = 300
    assert sessions.wait_s("10.0.2.1") == 0 and sessions.is_open(token)
    now[0] = SESSION_S
    assert not sessions.is_open(token)


@pytest.mark.parametrize("origin", ["", "null", "http://evil.example", "http://127.0.0.1:8123"])
def test_another_site_cannot_use_a_signed_in_browser_or_use_up_its_guesses(home, origin):
    cookie = home.sign_in().cookie
    assert visit(home.port, "/choose", PAUSE, Cookie=cookie, Origin=origin).status == 403
    visit(home.port, "/choose?pause=on", Cookie=cookie, Origin=origin)
    assert home.is_unchanged()
    for _ in range(6):
        visit(home.port, "/sign-in", {"password": "guess"}, Origin=origin)
    assert home.sign_in().cookie


def test_a_name_that_a_web_site_could_point_here_is_refused(home):
    def signs_in(host):
        return visit(home.port, "/sign-in", {"password": PASSWORD}, Host=host, Origin=f"http://{host}").cookie

    assert not any(
        map(signs_in, ["evil.example", "10.0.0.1.evil.example:80", "pi.local.evil.example", "a.b."])
    )
    assert all(map(signs_in, ["192.168.1.2:8480", "[fd00::2]:8480", "Pi.local", "pi:80", "pi.example.org"]))


def test_only_the_home_network_is_answered(home):
    def status(client):
        return home.site.answer(Request(client, "GET", "/", {"host": "192.168.1.2"}, b"")).status

    assert {status(client) for client in ("8.8.8.8", "100.64.0.1", "172.32.0.1", "2a00::1", "")} == {403}
    assert {status(client) for client in ("192.168.1.9", "10.1.2.3", "fd00::9", "fe80::9%eth0")} == {200}


def test_rubbish_and_idle_connections_leave_the_page_up(home):
    endless = b"POST /sign-in HTTP/1.1\r\nHost: pi\r\nContent-Length: 999999999\r\n\r\n" + b"x" * 40_000
    for rubbish in (b"\x16\x03\x01\xff" * 9, b"GET /" + b"x" * 40_000, endless):
        with socket.create_connection(("127.0.0.1", home.port), 5) as link, pytest.raises(ConnectionError):
            link.sendall(rubbish)
            if not link.recv(1):
                raise ConnectionError
    idle = [socket.create_connection(("127.0.0.1", home.port), 30, ("127.0.0.2", 0)) for _ in range(80)]
    assert eventually(lambda: home.sign_in().cookie)
    for link in idle:
        link.close()


@pytest.mark.processes
def test_with_a_certificate_it_serves_https(tmp_path):
    pem = tmp_path / "page.pem"
    with pytest.raises(BadInput, match="must hold a certificate"):
        Home(tmp_path, certificate_file=pem)
    made = (
        "openssl req -x509 -newkey ed25519 -nodes -subj /CN=pi -addext subjectAltName=IP:127.0.0.1 -keyout -"
    )
    pem.write_bytes(subprocess.run(made.split(), capture_output=True, check=True).stdout)
    home = Home(tmp_path, certificate_file=pem)
    https = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=pem))
    opener = urllib.request.build_opener(https, urllib.request.ProxyHandler({}))
    assert b"Sign in" in opener.open(home.site.url, timeout=30).read()
