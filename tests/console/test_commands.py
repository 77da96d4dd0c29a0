"""`hushgrid token` and `hushgrid status`."""

import json
import tomllib

import pytest

from hushgrid.console.settings import find_token, parse_http
from tests.console.support import Site, command


@pytest.mark.parametrize(
    "text",
    [
        "number = 0\n[ledger]\n",
        'number = 0\n[http]\nlisten = ":81"\ntokens = []\n[ledger]\n',
        'number = 0\nhttp = {listen = ":81"}\n[ledger]\n',
    ],
)
def test_tokens_are_added_and_revoked_and_only_their_hashes_are_kept(site: Site, text: str, capsys) -> None:
    path = site.config_file
    path.write_text(f"# the operator's own note\n{text}")

    def holder(secret: str) -> tuple[str, str] | None:
        token = find_token(parse_http(tomllib.loads(path.read_text())["http"], path).tokens, secret)
        return token and (token.name, token.role)

    assert command("token", path, "ana", "--role", "operator") == command("token", path, "wall") == 0
    ana, wall = capsys.readouterr().out.split()
    assert (holder(ana), holder(wall)) == (("ana", "operator"), ("wall", "viewer"))
    before = path.read_text()
    assert ana not in before and "own note" in before
    assert "[http]\n" in before or "http = {" in before
    for wrong in (["ana"], ["no spaces"], ["nobody", "--revoke"]):
        assert command("token", path, *wrong) == 2
    assert path.read_text() == before
    assert command("token", path, "ana", "--revoke") == 0
    assert (holder(ana), holder(wall)) == (None, ("wall", "viewer"))


def test_status_needs_no_console(site: Site, capsys) -> None:
    site.commit(price=1234.5)
    site.report(states={6: "slow"})
    assert command("status", site.config_file) == 0
    shown = capsys.readouterr().out
    assert "1,234.50 per MWh" in shown and "1 slow (6)" in shown and "3 malformed" in shown
    site.commit(reason="surplus", imbalance_kw=-40.0)
    site.report(age_s=600)
    assert command("status", site.config_file) == 1
    shown = capsys.readouterr().out
    assert "STALE" in shown and "by 40.0 kW" in shown and "has not reported for 10 min" in shown
    assert command("status", site.config_file, "--json") == 1
    assert json.loads(capsys.readouterr().out)["coordinator"] is None
