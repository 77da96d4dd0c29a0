"""The real process, over real sockets."""

import os
import socket
import ssl
import subprocess
import sys
import time
from contextlib import ExitStack, closing
from pathlib import Path

import httpx
import psutil
import pytest

from hushgrid.console.server import serve
from hushgrid.console.settings import split_listen
from hushgrid.console.stream import MAX_STREAMS
from hushgrid.market.timetable import Timetable
from hushgrid.system.errors import BadInput
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled
from tests.console.support import Site, answers, bearer, command, records_in, write_certificate
from tests.support import eventually, free_port


@pytest.mark.processes
def test_the_stream_resumes_is_limited_and_ends_with_its_token(site: Site) -> None:
    site.commit(5)
    limits = httpx.Limits(max_connections=None)
    client = httpx.Client(base_url=site.http.url, headers=bearer(site.secrets["viewer"]), limits=limits)
    client.timeout = 120
    with site.served(), client, client.stream("GET", "/api/stream", headers={"Last-Event-ID": "2"}) as first:
        records = records_in(first)
        assert [next(records)["interval"] for _ in range(2)] == [3, 4]
        assert site.commit().hash == next(records)["hash"]

        def status() -> int:
            with client.stream("GET", "/api/stream") as response:
                return response.status_code

        with ExitStack() as others:
            for _ in range(MAX_STREAMS - 1):
                assert others.enter_context(client.stream("GET", "/api/stream")).status_code == 200
            assert status() == 429
        eventually(lambda: status() == 200)
        assert command("token", site.config_file, "the-viewer", "--revoke") == 0
        assert list(records) == []
        assert client.get("/api/health").status_code == 401


@pytest.mark.processes
def test_schemathesis_finds_nothing(site: Site, tmp_path: Path) -> None:
    site.commit(reason="deadline")
    site.commit(300)
    checks = "not_a_server_error,status_code_conformance,content_type_conformance,response_schema_conformance"
    argv = [Path(sys.executable).with_name("schemathesis"), "run", f"{site.http.url}/openapi.json"]
    argv += [
        "--header",
        f"Authorization: Bearer {site.secrets['operator']}",
        "--checks",
        f"{checks},ignored_auth",
    ]
    argv += ["--exclude-path", "/api/stream", "--max-examples", "20", "--generation-deterministic"]
    argv += ["--suppress-health-check", "all", "--request-timeout", "120"]
    with site.served():
        done = subprocess.run(argv, cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.processes
def test_tls_and_status_over_it(tmp_path: Path, capsys) -> None:
    site = Site(tmp_path, cert_file="tls.crt", key_file="tls.key")
    site.commit()
    write_certificate(tmp_path)
    trust = ssl.create_default_context(cafile=tmp_path / "tls.crt")
    status = ["status", site.http.url, "--ca-file", tmp_path / "tls.crt", "--token"]
    with site.served(verify=trust):
        assert (
            "Secure" in httpx.get(site.http.link(site.secrets["viewer"]), verify=trust).headers["set-cookie"]
        )
        assert not answers(site.http.url.replace("https", "http"))
        eventually(lambda: command(*status, site.secrets["viewer"]) == 0)
        assert "0, fresh" in capsys.readouterr().out
        assert command(*status, site.secrets["metrics"]) == 2
        assert "operator or viewer" in capsys.readouterr().err
    assert command(*status, site.secrets["viewer"]) == 2
    assert "does not answer" in capsys.readouterr().err


@pytest.mark.processes
def test_it_listens_on_loopback_at_low_priority_and_dies_with_its_parent(site: Site) -> None:
    console = [sys.executable, "-m", "hushgrid.console", str(site.config_file)]
    parent = psutil.Popen([sys.executable, "-c", f"import subprocess; subprocess.run({console})"])
    try:
        eventually(lambda: answers(site.http.url))
        (child,) = parent.children()
        assert child.nice() == min(19, os.nice(0) + 10)
        assert {link.laddr.ip for link in child.net_connections()} == {"127.0.0.1"}
    finally:
        parent.kill()
        parent.wait()
    eventually(lambda: not answers(site.http.url))


@pytest.mark.parametrize(
    ("table", "complaint"),
    [
        ('listen = "everywhere"', "HOST:PORT"),
        ('listen = ":TAKEN"', "can't listen"),
        ('lisen = ":80"', "lisen"),
        ('cert_file = "a.pem"', "both cert_file and key_file"),
        ('cert_file = "a.pem"\nkey_file = "b.pem"', "PEM certificate"),
        ('tokens = [{name = "a", role = "viewer", sha256 = "hg_secret"}]', r"tokens\[0\].sha256"),
    ],
)
def test_a_bad_http_table_is_refused_by_name(site: Site, table: str, complaint: str, monkeypatch) -> None:
    monkeypatch.setattr("hushgrid.console.server.log_to_stderr", lambda *_: None)
    host, port = split_listen(site.http.listen)
    site.config_file.write_text(f"number = 0\n[ledger]\n[http]\n{table.replace('TAKEN', str(port))}\n")
    with socket.create_server((host, port)), pytest.raises(BadInput, match=f"coordinator.toml.*{complaint}"):
        serve(site.config_file)


@pytest.mark.processes
def test_an_id_from_the_future_gets_all_records_and_one_that_is_only_ahead_of_this_console_none(tmp_path):
    site = Site(tmp_path, Timetable(first_gate_at=time.time() - 5.5 * 300))
    site.commit(3)
    client = httpx.Client(base_url=site.http.url, headers=bearer(site.secrets["viewer"]), timeout=120)

    def ids_after(last: int) -> list[str]:
        """Records come before the first health event."""
        with client.stream("GET", "/api/stream", headers={"Last-Event-ID": str(last)}) as stream:
            lines = stream.iter_lines()
            return [line[4:] for line in iter(lines.__next__, "event: health") if line.startswith("id: ")]

    with closing(site.ledger), site.served(), client:
        eventually(lambda: client.get("/api/schedule").is_success)
        assert ids_after(13) == ["0", "1", "2"]
        assert ids_after(5) == []
        assert ids_after(1) == ["2"]


@pytest.mark.processes
@pytest.mark.parametrize("name", [AUDITOR, COORDINATOR])
def test_a_console_runs_no_file_from_the_folder_that_its_node_was_started_in(tmp_path, name):
    config, port = Enrolled(tmp_path, 0).machine(name) / "node.toml", free_port()
    config.write_text(f'{config.read_text()}\n[http]\nlisten = "127.0.0.1:{port}"\n')
    (shared := tmp_path / "shared").mkdir()
    (shared / "uvicorn.py").write_text("open('ran', 'w').close()\n")

    def is_serving():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    command = [sys.executable, "-P", "-m", "hushgrid.cli", name.split("-")[0], config]  # as `hushgrid` runs
    with subprocess.Popen(command, cwd=shared) as node:
        try:
            eventually(lambda: (shared / "ran").exists() or is_serving())
        finally:
            node.terminate()
    assert not (shared / "ran").exists()
