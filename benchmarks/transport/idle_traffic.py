"""What one-home hosts send between gates, counted in the brokers' own trace.

    python -m benchmarks.transport.idle_traffic [SECONDS]

24 real hosts, three coordinators and two brokers, and a gate that is far off.
"""

import json
import re
import sys
import tempfile
import time
from collections import Counter, defaultdict
from datetime import datetime
from itertools import pairwise
from pathlib import Path

from hushgrid_testbed.cluster.launcher import Launcher
from hushgrid_testbed.cluster.prepare import Options
from hushgrid_testbed.scenario.generate import Recipe, generate
from hushgrid_testbed.scenario.scenario import load_scenario

_HOSTS = 24
_SETTLE_S = 30.0
_LINE = re.compile(r"\] (\S+ \S+) \[TRC\] \S+ - (cid:\d+) .*?(<<-|->>) \[(PUB|MSG|SUB|PING|PONG)\b ?(\S*)")


def trace(folder: Path, seconds: float) -> tuple[list[Path], float]:
    """The brokers' logs, and when the count begins."""
    generate(folder / "scenario", Recipe(_HOSTS - 2, 2, 1, hosts=_HOSTS))
    options = Options(coordinators=3, brokers=2, period_s=86_400.0)
    logs = [folder / f"trace-{number}" for number in range(options.brokers)]
    with Launcher(load_scenario(folder / "scenario"), folder / "run", options) as launcher:
        for number, log in enumerate(logs):
            path = launcher.run.setup / f"broker-{number}/nats.conf"
            path.write_text(json.dumps(json.loads(path.read_text()) | {"trace": True, "log_file": str(log)}))
        launcher.start()
        time.sleep(_SETTLE_S)
        began_at = time.time()
        time.sleep(seconds)
    return logs, began_at


def count(logs: list[Path], began_at: float, seconds: float) -> dict[str, object]:
    sent: dict[str, Counter[str]] = defaultdict(Counter)
    used_at: dict[str, list[float]] = defaultdict(list)
    for log in logs:
        hosts: dict[str, str] = {}
        for when, connection, way, verb, subject in _LINE.findall(log.read_text(errors="replace")):
            if verb == "SUB" and subject.startswith("hushgrid.host-"):
                hosts[connection] = subject.split(".")[1]
            at = datetime.strptime(when, "%Y/%m/%d %H:%M:%S.%f").timestamp()
            if connection in hosts and began_at <= at <= began_at + seconds:
                used_at[hosts[connection]].append(at)
                sent[hosts[connection]][verb] += way == "<<-"
    ends = [began_at, began_at + seconds]
    gaps_s = [b - a for times in used_at.values() for a, b in pairwise(sorted(times + ends))]
    return {
        "seconds": seconds,
        "hosts": len(sent),
        "most_sent_by_a_host": max(counts.total() for counts in sent.values()),
        "mean_sent": {
            verb: round(total / len(sent), 1) for verb, total in sum(sent.values(), Counter()).items()
        },
        "longest_silence_s": round(max(gaps_s), 1),
    }


def main() -> None:
    seconds = float(sys.argv[1]) if len(sys.argv) > 1 else 300.0
    with tempfile.TemporaryDirectory() as folder:
        print(json.dumps(count(*trace(Path(folder), seconds), seconds)))


if __name__ == "__main__":
    main()
