"""No token crosses a network in the clear, unless the config says that a proxy has encrypted it."""

import httpx
import pytest

from hushgrid.console.settings import parse_http
from hushgrid.system.errors import BadInput
from tests.authority.enrolled import hushgrid
from tests.console.support import Site

BEYOND_LOOPBACK = ["0.0.0.0:80", "[::]:80", "0:80", "192.0.2.7:80", "ops.example:80", "127.example:80"]


@pytest.mark.parametrize("listen", BEYOND_LOOPBACK)
def test_an_address_beyond_loopback_needs_tls_or_a_proxy(tmp_path, listen):
    with pytest.raises(BadInput, match=r"in the clear.*cert_file.*behind_tls_proxy"):
        parse_http({"listen": listen}, tmp_path)
    for cure in {"cert_file": "tls.crt", "key_file": "tls.key"}, {"behind_tls_proxy": True}:
        assert parse_http({"listen": listen} | cure, tmp_path).listen == listen


@pytest.mark.parametrize("listen", [":80", "127.0.0.1:80", "127.8.0.2:80", "[::1]:80", "LocalHost:80"])
def test_loopback_needs_neither(tmp_path, listen):
    assert parse_http({"listen": listen}, tmp_path).listen == listen


@pytest.mark.parametrize("role", ["coordinator", "auditor"])
def test_a_node_with_such_a_console_does_not_start(tmp_path, monkeypatch, role):
    monkeypatch.setattr(f"hushgrid.cli.{role}.serve", lambda _: None)
    hushgrid("init", tmp_path, "--island")
    config = tmp_path / "nodes" / f"{role}-0" / "node.toml"
    config.write_text(f'{config.read_text()}\n[http]\nlisten = "0.0.0.0:8480"\n')
    code, printed = hushgrid(role, config)
    assert code == 2 and "in the clear" in printed


@pytest.mark.processes
def test_behind_a_proxy_a_browser_sends_its_cookie_only_over_tls(tmp_path):
    site = Site(tmp_path, behind_tls_proxy=True)
    with site.served():
        assert "Secure" in httpx.get(site.http.link(site.secrets["viewer"])).headers["set-cookie"]
