"""An enrolled home fuzzes the leader and its neighbours, and another the broker. All are real processes.

    python -m benchmarks.transport.fuzz_member [--seeds 20] [--frames 5000] [--direct]

They send what `tests.transport.fuzzer` and `tests.transport.hoarder` draw, and last of all oversized frames.
Prints a JSON line for each seed, and exits 1 if anything went wrong.
"""

import argparse
import json
import signal
import subprocess
import sys
import tempfile
from dataclasses import asdict, dataclass
from pathlib import Path

import msgspec

from benchmarks.transport.broker_memory import peak_mb
from hushgrid.fleet.chain_listing import ChainListing, LedgerPlace
from hushgrid.ledger.source import records_at
from hushgrid.market.timetable import Timetable
from hushgrid.protocol.record import Record
from hushgrid.transport.config import write_config
from tests.authority.enrolled import AUDITOR, COORDINATOR, Enrolled
from tests.support import eventually
from tests.transport.fuzzer import OVERSIZE_FILE, SENT_FILE

ROOT = Path(__file__).parents[2]
HOSTS = 7
FUZZER = f"host-{HOSTS - 1}"
HOARDER = f"host-{HOSTS - 2}"
MOST_GROWTH_MB = 150
_BACK_TO_BACK = Timetable(period_s=None)


@dataclass
class Outcome:
    frames: int
    intervals: int
    stale: list[str]
    honest_left_out: list[int]
    errors: list[str]
    """Exceptions in the victims' logs, and processes that ended."""
    growth_mb: dict[str, int]
    """Of each victim's peak memory."""

    @property
    def harmless(self) -> bool:
        grew = max(self.growth_mb.values()) > MOST_GROWTH_MB
        return not (self.stale or self.honest_left_out or self.errors or grew)


class Fuzzed(Enrolled):
    def launch(self, name: str, module: str, *words: object) -> None:
        with (self.machine(name) / "log").open("a") as log:
            command = [sys.executable, "-m", f"tests.transport.{module}", *map(str, words)]
            self._running[name] = subprocess.Popen(command, cwd=ROOT, stdout=log, stderr=log)

    def run(self, name: str, *words: str) -> None:
        """Intervals follow at once, with the usual deadline, so a slow machine makes none stale."""
        if words[0] != "broker":
            back_to_back = msgspec.structs.replace(self.config(name), timetable=_BACK_TO_BACK)
            write_config(self.machine(name) / "node.toml", back_to_back)
        self.launch(name, "fuzzer", "lenient", HOSTS - 1, words[0], self.machine(name) / words[1])

    def records(self) -> list[Record]:
        return list(records_at(self.machine(COORDINATOR) / "node.toml"))

    def log(self, name: str) -> list[str]:
        return (self.machine(name) / "log").read_text().splitlines()

    def has_cut_off_the_fuzzer(self, name: str) -> bool:
        return any("too large a frame" in line and f'"{FUZZER}"' in line for line in self.log(name))

    def frames_sent(self) -> int:
        path = self.machine(FUZZER) / SENT_FILE
        return sum(json.loads(path.read_text()).values()) if path.exists() else 0

    def await_interval(self, interval: int) -> None:
        eventually(lambda: self.health().get("next_interval", 0) > interval)

    def attack(self, seed: int, frames: int, broker: bool, long_pass: bool = False) -> Outcome:
        """With `long_pass` the auditor is paused for the second half of the frames, so no new pass begins."""
        self.start()
        self.await_fresh(10 * HOSTS)
        config = self.machine(FUZZER) / "node.toml"
        self.stop(FUZZER)
        if broker:
            self.stop(HOARDER)
        victims = dict(self._running)
        before_mb = {name: peak_mb(process.pid) for name, process in victims.items()}
        first = len(self.records())
        self.launch(FUZZER, "fuzzer", config, seed)
        if broker:
            self.launch(HOARDER, "hoarder", self.machine(HOARDER) / "node.toml", "nonsense", 2, 3600, 4)
        if long_pass:
            eventually(lambda: self.frames_sent() >= frames // 2)
            victims[AUDITOR].send_signal(signal.SIGSTOP)
        eventually(lambda: self.frames_sent() >= frames)
        victims[AUDITOR].send_signal(signal.SIGCONT)
        (config.parent / OVERSIZE_FILE).touch()
        for name in victims:
            if name.startswith(("host", "coordinator")):
                eventually(lambda name=name: self.has_cut_off_the_fuzzer(name), 120)
        self.await_interval(len(self.records()))
        records = self.records()[first:]
        honest = self.membership(COORDINATOR).fleet.host < HOSTS - 1 - broker
        ended = [f"{name} ended" for name, process in self._running.items() if process.poll() is not None]
        return Outcome(
            frames=self.frames_sent(),
            intervals=len(records),
            stale=[record.reason for record in records if record.status != "fresh"],
            honest_left_out=[a for record in records for a in record.left_out.tolist() if honest[a]],
            errors=ended + [line for name in victims for line in self.log(name) if "Traceback" in line],
            growth_mb={name: peak_mb(victims[name].pid) - mb for name, mb in before_mb.items()},
        )


def fuzz(folder: Path, seed: int, frames: int, broker: bool, long_pass: bool = False) -> Outcome:
    with Fuzzed(folder, HOSTS, "--min-share", 0.5, broker=broker) as deployment:
        deployment.sign_chain(ChainListing(_BACK_TO_BACK, LedgerPlace()))
        return deployment.attack(seed, frames, broker, long_pass)


def main() -> int:
    parser = argparse.ArgumentParser()
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--frames", type=int, default=5000)
    parser.add_argument("--direct", action="store_true")
    arguments = parser.parse_args()
    harmless = True
    for seed in range(arguments.seeds):
        with tempfile.TemporaryDirectory() as folder:
            outcome = fuzz(Path(folder), seed, arguments.frames, broker=not arguments.direct)
        print(json.dumps({"seed": seed, "direct": arguments.direct, **asdict(outcome)}), flush=True)
        harmless &= outcome.harmless
    return int(not harmless)


if __name__ == "__main__":
    raise SystemExit(main())
