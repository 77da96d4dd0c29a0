#!/usr/bin/env python3
"""usage (root): run.py REPO OUT [LANE[:SEED] ...]

Each lane ends as `kept`, `BROKEN` (exit 1) or `ERROR` (exit 2: the driver failed, or saw too little).
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

LIMIT_S = 1500 + float(os.environ.get("STORM_S", 0))
IDLE_TO_START = 0.2
STARTING = threading.Lock()
"""Starting is a lane's dearest part, so lanes take turns at it."""


def play(repo, out, name, seed):
    """One lane, inside its own network, mount and pid namespaces."""
    import boot_lanes  # noqa: F401
    import check
    import feature_lanes  # noqa: F401
    import field_lanes  # noqa: F401
    import fork_lanes  # noqa: F401
    import lanes
    import large_lanes  # noqa: F401
    import lie_lanes  # noqa: F401
    import open_lanes  # noqa: F401 (it, and the files that it imports, add theirs to lanes.LANES)
    import played_lanes
    import rig
    import upgrade_lanes  # noqa: F401

    if name in played_lanes.LANES:
        signal.alarm(int(LIMIT_S))
        played_lanes.LANES[name](played := played_lanes.Play(repo, out, seed))
        print("tests by promise:", dict(played.evidence))
        verdict = {"broken": sorted(played.broken), "errors": [], "tests": played.evidence}
        (out / "verdict.json").write_text(json.dumps(verdict))
        return
    errors, lane = [], lanes.LANES[name]
    threading.excepthook = lambda hook: errors.append("".join(traceback.format_exception(hook.exc_value)))
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.alarm(int(LIMIT_S))
    sys.setswitchinterval(0.001)
    deployment = rig.Rig(repo, out, seed, **lane.setup)
    try:
        if not deployment.settle(rig.now(), 150):
            raise RuntimeError("the market never cleared")
        lane(deployment)
    except BaseException:
        errors.append(traceback.format_exc())
    deployment.finish()
    judge = check.Judge(check.load(out)).judge()
    judge.report()
    errors += [
        f"{promise} was never put to the test" for promise in lane.checks if not judge.evidence[promise]
    ]
    if sum(at > judge.h["t0"] for at in judge.h["overloaded"]) > max(30, 0.3 * (judge.end - judge.h["t0"])):
        errors.append("the cores were full for much of the run: lower JOBS")
    broken = sorted({promise for promise, _ in judge.broken})
    if lane.must_break:
        errors += [
            f"the checker missed the planted breach of {p}" for p in lane.must_break if p not in broken
        ]
        errors += [
            f"the checker missed the planted breach of '{rule}': {example}"
            for promise, rule, example in judge.h.get("planted", ())
            if not any(example in found for found in judge.broken[promise, rule])
        ]
        broken = []
    print(*(f"ERROR: {error}" for error in errors), sep="\n")
    (out / "verdict.json").write_text(
        json.dumps({"broken": broken, "errors": errors, "tests": judge.evidence})
    )


def idle_share():
    """Returns the share of this process's cores that is idle over the next few seconds."""

    def ticks():
        own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        lines = map(str.split, Path("/proc/stat").read_text().splitlines())
        cores = [[*map(int, line[1:9])] for line in lines if line[0] in own]
        return sum(core[3] + core[4] for core in cores), sum(map(sum, cores))

    idle_before, all_before = ticks()
    time.sleep(6)
    idle_after, all_after = ticks()
    return (idle_after - idle_before) / (all_after - all_before)


def launch(repo, out, job, phase):
    with STARTING:
        while idle_share() < IDLE_TO_START:
            pass
    name, _, seed = job.partition(":")
    folder = out / job.replace(":", "-")
    shutil.rmtree(folder, ignore_errors=True)
    env = os.environ | {
        "INSIDE": "1",
        "PHASE": str(phase),
        "OPENBLAS_NUM_THREADS": "1",
        "PYTHONDONTWRITEBYTECODE": "1",
        "PATH": os.environ["PATH"] + ":/usr/sbin",
    }
    inner = [
        repo / ".venv/bin/python",
        "-u",
        __file__,
        repo,
        folder,
        name,
        seed or os.environ.get("SEED", "1"),
    ]
    with Path(f"{folder}.log").open("w") as log:
        subprocess.run(
            ["unshare", "-nmpf", "--mount-proc", "--kill-child", "sh", "-c", '"$@"; exit $?', "-", *inner],
            env=env,
            stdout=log,
            stderr=log,
        )
    verdict = folder / "verdict.json"
    result = (
        json.loads(verdict.read_text())
        if verdict.exists()
        else {"broken": [], "errors": ["the driver crashed"]}
    )
    words = ["ERROR"] * bool(result["errors"]) + ["BROKEN " + " ".join(result["broken"])] * bool(
        result["broken"]
    )
    print(
        f"{job:22} {', and '.join(words) or ('caught' if name.startswith('control') else 'kept')}"
        + f"    see {folder}.log" * bool(words),
        flush=True,
    )
    return 2 if result["errors"] else int(bool(result["broken"]))


def main():
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    repo, out = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve()
    if os.environ.get("INSIDE"):
        play(repo, out, sys.argv[3], int(sys.argv[4]))
        sys.stdout.flush()
        os._exit(0)
    out.mkdir(parents=True, exist_ok=True)
    jobs = sys.argv[3:] or Path(__file__).with_name("default-lanes.txt").read_text().split()
    at_once = int(os.environ.get("JOBS", max(1, len(os.sched_getaffinity(0)) // 2)))
    with ThreadPoolExecutor(at_once) as pool:
        sys.exit(max(pool.map(lambda k: launch(repo, out, jobs[k], k * 0.382 % 1), range(len(jobs)))))


main()
