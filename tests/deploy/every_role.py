"""A market of every role, as installed outside the clone on the system's Python. `make wheel-test` runs it.

The servers run the compose file's commands, and the home runs the add-on's script, with no extra installed.
"""

import contextlib
import json
import os
import re
import shutil
import subprocess
import time

import httpx
import pytest
import tomli_w

from hushgrid.system.config import read_toml
from hushgrid.system.release import RELEASE
from hushgrid_testbed.cluster.ports import Ports
from hushgrid_testbed.sunspec import SimulatedBattery
from tests.authority.enrolled import BID_HEADER
from tests.deploy.support import ADD_ON, ROOT, build_image, check_dashboard, compose_services
from tests.support import eventually, free_broker, free_port
from tests.upgrades.releases import web_server
from tests.walkthrough import run_page

pytestmark = pytest.mark.processes

HOSTS = 4
REPLICAS = {"ledger": 3, "broker": 2, "auditor": 1, "coordinator": 2, "concentrator": 2, "enrolment": 1}


def shell(command, cwd):
    subprocess.run(command, shell=True, check=True, cwd=cwd)


def installed(folder, requirement):
    shell(f"/usr/bin/python3 -m venv {folder}", folder.parent)
    shell(f"{folder}/bin/pip install -q -c {ROOT}/requirements.txt '{requirement}'", folder.parent)
    return folder / "bin"


def from_a_wheel(source, folder):
    """The servers get their extra as the broker's refusal says."""
    (wheel,) = folder.glob("wheels/hushgrid-*.whl")
    servers, home = installed(folder / "servers", wheel), installed(folder / "box", wheel)
    refusal = subprocess.run([servers / "hushgrid", "broker", "x"], capture_output=True, text=True).stderr
    shell(refusal.partition(": run ")[2], folder)
    return servers, home


def from_a_git_url(source, folder):
    url = f"git+file://localhost{source}"  # Debian 12's pip wants a host
    return installed(folder / "servers", f"hushgrid[broker] @ {url}"), installed(folder / "box", url)


def from_the_images(source, folder):
    assert build_image(source / "deploy/container/Containerfile", source, folder / "servers") == ["hushgrid"]
    shell(re.search(r"git archive .*", (source / ADD_ON / "DOCS.md").read_text())[0], source)
    python, script, *rest = build_image(source / ADD_ON / "Dockerfile", source / ADD_ON, folder)
    assert os.access(script, os.R_OK) and rest[:2] == [f"{folder}/data/options.json", f"{folder}/config"]
    return folder / "servers/opt/hushgrid/bin", (folder / python).parent


class Machine(contextlib.ExitStack):
    def __init__(self, folder, program):
        super().__init__()
        self.folder, self.program = folder, program
        self.environment = os.environ | {"PATH": "/usr/sbin:/usr/bin:/bin"}

    def do(self, line):
        return subprocess.check_output([self.program, *line.split()], cwd=self.folder, text=True)

    def start(self, folder, *command):
        log = self.enter_context((folder / "log").open("a"))
        process = subprocess.Popen(command, cwd=folder, env=self.environment, stdout=log, stderr=log)
        self.callback(self.enter_context(process).terminate)
        return process

    def records(self):
        (out := self.folder / "ledger.jsonl").unlink(missing_ok=True)
        with contextlib.suppress(subprocess.CalledProcessError):  # until etcd serves
            self.do(f"ledger export grid/nodes/coordinator-0/node.toml --out {out}")
            return [*map(json.loads, out.read_text().splitlines())]
        return []

    def next_record_with(self, homes):
        now = time.time()

        def found():
            later = (each for each in self.records() if each["gate_closed_at"] > now)
            return next(
                (each for each in later if each["status"] == "fresh" and each["homes"] == homes), None
            )

        return eventually(found, meanwhile=lambda: time.sleep(3))


def set_up(machine, releases_url):
    """Returns each console's address and token."""
    ports, nodes = machine.enter_context(contextlib.closing(Ports())), machine.folder / "grid/nodes"
    members = [f"127.0.0.1:{ports.reserve_in_a_row(4)}" for _ in range(3)]
    machine.do(f"ledger init ledger {' '.join(members)}")
    places = [f"--etcd https://{member}" for member in members] + [f"--auditor 127.0.0.1:{free_port()}"]
    places += [f"--broker {free_broker()} --coordinator 127.0.0.1:{free_port()}" for _ in range(2)]
    places += ["--etcd-ca ledger/client/ledger-authority.crt"]
    rules = "--limit-kw 1000 --export-limit-kw 0 --period-s 5 --fuse 3x25 --min-homes 5 --cell-hosts 2"
    machine.do(f"init grid {rules} --ledger etcd {' '.join(places)}")
    for number in range(HOSTS):
        machine.do(f"enroll grid host --homes 5 --generators {int(number == 0)}")
    machine.do(
        f"enroll grid concentrator --address 127.0.0.1:{free_port()} --address 127.0.0.1:{free_port()}"
    )
    machine.do("release releases init")
    machine.do(f"enroll grid updates {releases_url} --releases releases")
    for member in machine.folder.glob("ledger/member-*"):
        shutil.copy(machine.folder / "grid/coordinators.crt", member)
    for host in nodes.glob("host-*"):
        agents = [line.split(",") for line in (host / "agents.csv").read_text().splitlines()[1:]]
        bid = {"home": "base,2,2,0,0", "generator": "unit,0,-100,0,50"}
        (host / "draft.csv").write_text("\n".join([BID_HEADER, *(f"{a[0]},{bid[a[1]]}" for a in agents), ""]))
        machine.do(f"bids seal {host}/draft.csv --host {host}/node.toml --intervals 360")
    consoles = {}
    for coordinator in nodes.glob("coordinator-*"):
        config, address = coordinator / "node.toml", f"127.0.0.1:{free_port()}"
        config.write_text(tomli_w.dumps(read_toml(config) | {"http": {"listen": address}}))
        consoles[f"http://{address}"] = machine.do(f"token {config} test --role operator").strip()
    return consoles


@pytest.fixture
def source(tmp_path):
    """A git repository of what gets installed. Its wheels are in `wheels`, beside it."""
    source = tmp_path / "source"
    source.mkdir()
    wanted = "pyproject.toml requirements*.txt src deploy"
    shell(f"git ls-files -co --exclude-standard {wanted} | xargs cp --parents -t {source}", ROOT)
    shell("git init -q && git add . && git -c user.name=test -c user.email=test commit -qm source", source)
    shell("/usr/bin/python3 -m venv ../builder", source)
    shell("../builder/bin/pip wheel -q -c requirements.txt -w ../wheels .", source)
    return source


@pytest.mark.parametrize("origin", ["a wheel", "a git URL"])
def test_the_whole_walkthrough_runs(tmp_path, source, origin):
    (wheel,) = tmp_path.glob("wheels/hushgrid-*.whl")
    where = f"file://localhost{wheel}" if origin == "a wheel" else f"git+file://localhost{source}"
    installed(tmp_path / ".venv", f"hushgrid[broker,testbed] @ {where}")
    shutil.rmtree(source)
    output = run_page(tmp_path / "walk", tmp_path / ".venv")
    assert re.search(r"battery follows .* charger follows .*battery on its own", output, re.DOTALL)


@pytest.mark.parametrize("install", [from_a_wheel, from_a_git_url, from_the_images])
def test_every_role_clears_a_market_and_the_home_updates_itself(tmp_path, source, install):
    servers, home = install(source, tmp_path)
    shutil.rmtree(source)

    with Machine(tmp_path, servers / "hushgrid") as machine:
        battery = machine.enter_context(SimulatedBattery(soc_percent=30))
        consoles = set_up(machine, machine.enter_context(web_server(tmp_path / "releases/public")))
        assert compose_services(tmp_path, 0).keys() == REPLICAS.keys()
        for service, count in REPLICAS.items():
            for folder, arguments in (compose_services(tmp_path, number)[service] for number in range(count)):
                machine.start(folder, machine.program, *arguments)
        for host in tmp_path.glob("grid/nodes/host-*"):
            machine.start(host, home / "hushgrid", "host", "node.toml")
        record = machine.next_record_with(5 * HOSTS)
        assert (record["price"], record["homes_kw"]) == pytest.approx((20, 40), abs=0.1)

        options = {"invitation": machine.do("enroll grid invite"), "sunspec": [f"127.0.0.1:{battery.port}"]}
        (tmp_path / "options.json").write_text(json.dumps(options | {"fuse": "3x25"}))
        page = f"127.0.0.1:{free_port()}"
        add_on = home / "python", ROOT / ADD_ON / "run.py", "options.json", "config", page
        first_run = machine.start(tmp_path, *add_on)
        machine.next_record_with(5 * HOSTS + 1)
        eventually(lambda: battery.setpoint_kw)

        machine.do("release releases add wheels")
        machine.do(f"release releases plan {RELEASE} --share 100%")
        first_run.terminate()  # since a box looks at the plan when it starts, and then only now and again
        assert first_run.wait() == 0
        machine.start(tmp_path, *add_on)
        status = "box home config/home.toml --status"
        eventually(lambda: f"Running {RELEASE}-" in machine.do(status), meanwhile=lambda: time.sleep(2))
        machine.next_record_with(5 * HOSTS + 1)
        assert f"Running {RELEASE}-" in machine.do(status)

        with httpx.Client(trust_env=False, follow_redirects=True, timeout=60) as client:
            assert client.get(f"http://{page}/page.css").is_success
            scraped = []
            for url, token in consoles.items():
                client.headers["Authorization"] = f"Bearer {token}"
                assert "<html" in client.get(url).text
                scraped.append(client.get(f"{url}/metrics").text)
        check_dashboard(next(each for each in scraped if "hushgrid_leading 1.0" in each), tmp_path)
        machine.do("ledger verify grid/nodes/coordinator-0/node.toml")
        machine.do("auditor-log grid/nodes/auditor-0/node.toml")
    logs = [tmp_path / "log", *tmp_path.glob("grid/**/log"), *tmp_path.glob("ledger/*/log")]
    assert [log for log in logs if "Traceback" in log.read_text()] == []
