"""Members come from a spreadsheet, join a running market, move and replace boxes in an event, and are paid.

    python -m benchmarks.members FOLDER [--members 10000] [--moves 500] [--boxes 200] [--running N]

The servers, with a concentrator for each cell, start once, away from the authority's folder. Each
member joins through the broker with the code of `hushgrid join`, and then runs on its own connection, unless
`--running` says how many do. Give each of the `--emulators` a core, and at most 2,000 homes.
Those who move get a new home. `tools/check-credits.py` then checks `hushgrid settle` by the export.
The homes do not sync their files, since here they all share one disk. The servers do.
"""

import argparse
import asyncio
import contextlib
import csv
import io
import json
import math
import multiprocessing
import random
import subprocess
import sys
import time
from pathlib import Path
from unittest import mock

import httpx
import tomlkit

from benchmarks.field.joining import COMMAND, PATIENCE_S
from benchmarks.members.boxes import serve
from hushgrid.cli.join import join_into
from hushgrid.fleet.directory import CELL_HOSTS
from hushgrid.fleet.invitations import Invitation
from hushgrid.market.outlook import HOUR
from hushgrid_testbed.cluster.ports import Ports

_CHECKER = Path(__file__).parents[2] / "tools/check-credits.py"
_JOINS_AT_ONCE = 40


def hushgrid(*words: object) -> str:
    done = subprocess.run([*COMMAND, *map(str, words)], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout


class Cooperative(contextlib.ExitStack):
    def __init__(self, folder: Path, period_s: int, running: int) -> None:
        super().__init__()
        self.folder, self.grid, self._period_s = folder, folder / "grid", period_s
        self.running = running
        self.figures: dict[str, object] = {}
        self._boxes: dict[str, Path] = {}

    def start(self, emulators: int, min_share: float) -> None:
        self._ports = Ports()
        roles = "broker", "auditor", "coordinator"
        *addresses, console = (f"127.0.0.1:{self._ports.reserve_in_a_row(2)}" for _ in range(4))
        servers = (f"--{role}={address}" for role, address in zip(roles, addresses, strict=True))
        hushgrid(
            "init",
            self.grid,
            "--rating-kw=100",
            "--wholesale-price",
            100,
            "--period-s",
            self._period_s,
            *servers,
        )
        hushgrid("enroll", self.grid, "rules", "--min-share", min_share, "--min-homes", 100)
        hushgrid("enroll", self.grid, "programme", "--premium", 400, "--events-a-month", 4)
        concentrators = [f"concentrator-{number}" for number in range(math.ceil(self.running / CELL_HOSTS))]
        for _ in concentrators:
            hushgrid("enroll", self.grid, "concentrator", "--address", f"127.0.0.1:{self._ports.reserve()}")
        for name in concentrators:
            (self.grid / "nodes" / name).rename(self.folder / name)
        for role in roles:
            (self.grid / f"nodes/{role}-0").rename(self.folder / role)
        config = self.folder / "coordinator/node.toml"
        config.write_text(
            tomlkit.dumps(tomlkit.parse(config.read_text()).unwrap() | {"http": {"listen": console}})
        )
        token = hushgrid("token", config, "operator", "--role", "operator").split()[0]
        self._api = httpx.Client(
            base_url=f"http://{console}/api",
            headers={"Authorization": f"Bearer {token}"},
            trust_env=False,
            timeout=60,
        )
        log = self.enter_context((self.folder / "log").open("w"))
        starts = [
            [role, self.folder / role / ("nats.conf" if role == "broker" else "node.toml")] for role in roles
        ]
        starts += [["concentrator", self.folder / name / "node.toml"] for name in concentrators]
        self.servers = []
        for words in (*starts, ["enroll", self.grid, "serve"]):
            self.servers.append(self.enter_context(subprocess.Popen([*COMMAND, *words], stderr=log)))
            self.callback(self.servers[-1].terminate)
        self._emulators = []
        for number in range(emulators):
            theirs, ours = multiprocessing.Pipe(duplex=False)
            process = multiprocessing.Process(target=serve, args=(self.folder / f"journals-{number}", theirs))
            process.start()
            theirs.close()
            self.callback(process.kill)
            self._emulators.append(ours)

    @contextlib.contextmanager
    def timing(self, title: str):
        began = time.monotonic()
        yield
        self.note(f"{title}, s", round(time.monotonic() - began, 1))

    def note(self, title: str, figure: object) -> None:
        self.figures[title] = figure
        print(f"{title}: {figure}", file=sys.stderr)

    def enroll(self, title: str, action: str, rows: list[tuple], *options: str) -> str:
        with (sheet := self.folder / "sheet.csv").open("w") as file:
            csv.writer(file, delimiter=";").writerows([("Account", "Name", "Bus", "Enrolled (kW)"), *rows])
        with self.timing(title):
            return hushgrid("enroll", self.grid, action, "--from", sheet, *options)

    def join(self, title: str, invitations: str) -> None:
        """An account's earlier box runs until its new one has joined."""

        rows, to_switch = csv.DictReader(io.StringIO(invitations)), []

        async def in_turn() -> None:
            for row in rows:
                account = row["account"]
                (folder := self.folder / title / account).mkdir(parents=True)
                await join_into(folder, Invitation.parse(row["invitation"]), PATIENCE_S)
                for each in filter(None, (folder, self._boxes.get(account)) * (int(account) < self.running)):
                    to_switch.append((int(account) % len(self._emulators), each))
                self._boxes[account] = folder

        async def together() -> None:
            await asyncio.gather(*(in_turn() for _ in range(_JOINS_AT_ONCE)))

        with self.timing(f"joins of {title}"):
            asyncio.run(together())
        for emulator, folder in to_switch:
            self._emulators[emulator].send(folder)

    def await_record(self, is_it) -> dict:
        give_up_at = time.monotonic() + 3 * HOUR * self._period_s
        while not ((reply := self._api.get("/schedule")).is_success and is_it(reply.json())):
            assert time.monotonic() < give_up_at, reply.text
            time.sleep(1)
        return reply.json()

    def call_an_event(self, newest: dict) -> int:
        """Returns its first interval."""
        hour_s, first = HOUR * self._period_s, (newest["interval"] + 2) // HOUR * HOUR + HOUR
        starts_at = newest["gate_closed_at"] + (first - newest["interval"]) * self._period_s
        event = {"starts_at": starts_at, "ends_at": starts_at + hour_s, "cap_kw": 5e5, "guard_kw": 5e5}
        reply = self._api.post("/events", json=event)
        assert reply.is_success, reply.text
        return first

    def agents(self) -> dict[str, int]:
        (self.folder / "members.csv").write_text(listed := hushgrid("enroll", self.grid, "member"))
        return {row["account"]: int(row["agent"]) for row in csv.DictReader(io.StringIO(listed))}


def play(market: Cooperative, members: int, moves: int, boxes: int) -> None:
    draw, folder = random.Random(1), market.folder
    rows = [
        (n, f"=Member({n})", n // 50, f"{draw.uniform(1, 12):.2f}".replace(".", ",")) for n in range(members)
    ]
    changed = draw.sample(rows[: market.running], moves + boxes)
    market.join("members", market.enroll("invite", "invite", rows))
    before = market.agents()
    if 2 * market.running <= members:  # a new auditor waits to hear from most homes
        hushgrid("ledger", "override", folder / "auditor/node.toml", "--give-up-from", 0)
    first = market.call_an_event(
        market.await_record(lambda record: (record["homes"] or 0) > 0.8 * market.running)
    )
    market.await_record(lambda record: record["interval"] >= first + 1)
    market.enroll("move out", "member", changed[:moves], "--move-out")
    market.join("new homes", market.enroll("move in", "member", changed[:moves], "--move-in"))
    market.join("new boxes", market.enroll("replace", "member", changed[moves:], "--replace-box"))
    market.await_record(lambda record: record["interval"] >= first + HOUR)
    assert all(server.poll() is None for server in market.servers)

    after, ledger, credits = market.agents(), folder / "ledger.jsonl", folder / "credits.csv"
    assert {each for each in after if after[each] != before[each]} == {str(row[0]) for row in changed[:moves]}
    hushgrid("ledger", "export", folder / "coordinator/node.toml", "--out", ledger)
    event = [*map(json.loads, ledger.read_text().splitlines())][first : first + HOUR]
    market.note(
        "homes in each interval of the event", [each["homes"] * (each["status"] == "fresh") for each in event]
    )
    absent = set.intersection(*(set(each["left_out"]) for each in event[-4:]))
    market.note(
        "new homes and boxes that never took part", len(absent & {after[str(row[0])] for row in changed})
    )
    month = time.strftime("%Y-%m", time.gmtime(event[0]["gate_closed_at"]))
    with market.timing("settle"):
        hushgrid(
            "settle",
            month,
            "--rate=4.35",
            "--dir",
            market.grid,
            "--ledger",
            ledger,
            "--out",
            credits,
            "--so-far",
        )
    assert all(row["name"].startswith("'=") for row in csv.DictReader(credits.read_text().splitlines()))
    check = sys.executable, "-I", "-S", _CHECKER, month, "4.35", folder / "members.csv", ledger, credits
    market.note("check", subprocess.check_output(check, text=True).strip())


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    for name, usual in {
        "members": 10_000,
        "moves": 500,
        "boxes": 200,
        "period-s": 60,
        "emulators": 5,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=usual)
    parser.add_argument("--running", type=int, help="default: all")
    arguments = parser.parse_args()
    running = arguments.running or arguments.members
    with (
        mock.patch("os.fsync", lambda _: None),
        Cooperative(arguments.folder, arguments.period_s, running) as market,
    ):
        market.start(
            arguments.emulators, 0.75 * (running - arguments.moves - arguments.boxes) / arguments.members
        )
        play(market, arguments.members, arguments.moves, arguments.boxes)
    print(json.dumps(market.figures))


if __name__ == "__main__":
    main()
