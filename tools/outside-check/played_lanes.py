"""Lanes that `hushgrid run` plays. It starts each node as a process, and injects the faults itself.

Its files are judged here, with this check's own solver.
"""

import collections
import itertools
import json
import shutil

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import records
from market import power, solve
from rig import sh

LANES = {}
COLUMNS = ("p_max_kw", "p_min_kw", "price_lo", "price_hi")


def lane(work):
    LANES[work.__name__] = work
    return work


class Play:
    def __init__(self, repo, out, seed):
        self.bin, self.out, self.seed = repo / ".venv/bin/hushgrid", out, seed
        self.scenario, self.run = out / "scenario", out / "run"
        self.evidence, self.broken = collections.Counter(), set()
        out.mkdir(parents=True)
        sh("ip", "link", "set", "lo", "up")

    def expect(self, promise, holds, what):
        self.evidence[promise] += 1
        if not holds:
            self.broken.add(promise)
            print("BROKEN:", promise, what)

    def make(self, scenario):
        seeds = ["--seed", self.seed, "--fault-seed", self.seed]
        sh(self.bin, "scenario", self.scenario, *seeds, *scenario.split())

    def play(self, promise, scenario, run):
        self.make(scenario)
        sh(self.bin, "run", self.scenario, "--out", self.run, *run.split())
        return self.judge(promise)

    @staticmethod
    def table(path):
        table = pq.read_table(path)
        return {name: table[name].to_numpy() for name in table.column_names}

    def judge(self, promise):
        """Every interval must be fresh within 5 minutes, and keep B1, B2 and D1. Returns the ledger."""
        ledger = [json.loads(line) for line in (self.run / "ledger.jsonl").read_text().splitlines()]
        bids, told = self.table(self.scenario / "bids.parquet"), self.table(self.run / "setpoints")
        self.expect(promise, len(ledger) == bids["interval"].max() + 1, "every interval gets a record")
        for n, r in enumerate(ledger):
            self.expect("D16", records.record_hash(r) == r["hash"], f"the hash of {n}")
            is_next = (r["interval"], r["prev_hash"]) == (n, ledger[n - 1]["hash"] if n else None)
            self.expect("B3", is_next, f"{n} follows the record before")
            taken_s = r["committed_at"] - r["gate_closed_at"]
            self.expect(promise, r["status"] == "fresh" and taken_s < 300, f"{n} clears: {r['reason']}")
            if r["status"] != "fresh":
                continue
            these = (bids["interval"] == n) & ~np.isin(bids["agent"], r["left_out"])
            rows = np.column_stack([bids[name][these] for name in ("agent", "agent", *COLUMNS)])
            (lo, hi), tolerance = solve(rows), max(0.005 * abs(r["price"]), 0.01)
            self.expect("B2", lo - tolerance <= r["price"] <= hi + tolerance, f"{n}: {r['price']}, not {lo}")
            these = (told["interval"] == n) & ~told["stale"]
            kw, agents = told["setpoint_kw"][these], bids["agent"].max() + 1
            self.expect("B1", abs(kw.sum()) <= 0.001 * kw[kw > 0].sum(), f"{n}: {kw.sum()} kW")
            most, least = (
                np.bincount(rows[:, 0].astype(int), power(rows, r["price"] + step, step < 0), agents)
                for step in (-tolerance, tolerance)
            )
            each = np.bincount(told["agent"][these], kw, agents)
            self.expect("D1", ((least - 1e-4 <= each) & (each <= most + 1e-4)).all(), f"{n}: a setpoint")
            print(f"{n}: {taken_s:.1f} s, {len(r['left_out'])} left out, {r['price']:.3f} for {lo:.3f}")
        return ledger

    def check(self, run):
        done = sh(self.bin, "check", self.scenario, run, check=False)
        if run == self.run:
            print(done.stdout)
        return done.returncode


@lane
def churn(play):
    """B11, and then D35: the run is doctored, and `hushgrid check` must notice."""
    scenario = "--homes 3000 --generators 12 --intervals 12 --faults standard --price-jumps"
    ledger = play.play("B11", scenario, "--hosts 12 --brokers 1")
    assert sum(len(r["left_out"]) for r in ledger) > 0.01 * 3000 * 12, "too few homes crashed"
    play.expect("D35", play.check(play.run) == 0, "a sound run passes")

    def lines(name, edit):
        def doctor(run):
            found = [json.loads(line) for line in (run / name).read_text().splitlines()]
            (run / name).write_text("".join(json.dumps(line) + "\n" for line in edit(found)))

        return doctor

    def setpoints(column, edit):
        """Of one home that takes part in interval 5."""

        def doctor(run):
            home = min(set(range(3000)) - set(ledger[5]["left_out"]))
            for path in (run / "setpoints").glob("*.parquet"):
                table = pq.read_table(path)
                rows = table.to_pylist()
                for row in (row for row in rows if (row["interval"], row["agent"]) == (5, home)):
                    row[column] = edit(row[column])
                pq.write_table(pa.Table.from_pylist(rows, table.schema), path)

        return doctor

    for what, doctor in {
        "a record is lost": lines("ledger.jsonl", lambda found: found[:5] + found[6:]),
        "the last record is lost": lines("ledger.jsonl", lambda found: found[:-1]),
        "a record is repeated": lines("ledger.jsonl", lambda found: found[:6] + found[5:]),
        "a price is altered": lines("ledger.jsonl", lambda found: [*found[:-1], found[-1] | {"price": 1.0}]),
        "homes are left out for no fault": lines("faults.jsonl", lambda found: []),
        "a home is told 0.1 kW too much": setpoints("setpoint_kw", lambda kw: kw + 0.1),
        "a home is told no number": setpoints("setpoint_kw", lambda kw: float("nan")),
        "a home acts on another record": setpoints("hash", lambda _: ledger[4]["hash"]),
        "a home acts before the commit": setpoints("acted_at", lambda _: ledger[5]["committed_at"] - 1),
        "a home holds, though scheduled": setpoints("stale", lambda _: True),
    }.items():
        copy = play.out / "doctored"
        shutil.copytree(play.run, copy, ignore=shutil.ignore_patterns("nodes", "setup"))
        doctor(copy)
        play.expect("D35", play.check(copy) == 1, what)
        shutil.rmtree(copy)


@lane
def churn_field(play):
    """B11, where each home has its own connection, and crashes untold."""
    scenario = "--homes 300 --generators 6 --intervals 8 --faults standard --delay-ms 10"
    play.play("B11", scenario, "--field")


@lane
def diameter(play):
    """B12: a one-way ring of hosts, which also loses, repeats and reorders messages."""
    faults = "--loss 0.01 --duplicate 0.01 --reorder 0.01"
    play.play("B12", f"--homes 1000 --generators 10 --intervals 3 --hosts 80 --diameter 40 {faults}", "")
    links, step = pq.read_table(play.scenario / "links.parquet").to_pydict(), np.eye(80)
    step[links["src"], links["dst"]] = 1
    assert not np.linalg.matrix_power(step, 39).all(), "the diameter is under 40"


def tables_of(folder, name):
    names = ("passes", "inputs", "edges", "branches")
    return {table: pq.read_table(folder / table / name).to_pylist() for table in names}


def numbers(row):
    """Returns a row's number for each price, as transcripts.md gives them."""
    cells = [int.from_bytes(row[at : at + 16], "little", signed=True) for at in range(0, len(row) - 32, 16)]
    return np.array(cells, object)


@lane
def transcripts(play):
    """B8 and B9, for those who only listen. Then D35: `hushgrid attack` must notice masks that are off."""
    scenario = "--homes 3000 --generators 12 --intervals 4 --faults standard"
    ledger = play.play("B11", scenario, "--field --record-transcripts")
    folder, hits = play.run / "transcripts", collections.defaultdict(list)
    for path in sorted((folder / "inputs").glob("*.parquet")):
        read(tables_of(folder, path.name), ledger, hits)
    rates = {who: np.mean(each) for who, each in hits.items()}
    print({who: f"{rate:.2%} of {len(hits[who])}" for who, rate in rates.items()})
    assert rates["all neighbours"] > 0.95, "the transcripts were misread"
    play.expect("B8", rates["operator"] <= 0.01, "the operator reads no row")
    play.expect("B9", rates["all but one"] <= 0.01, "nor does it with the auditor and all neighbours but one")

    def attack(run, *more):
        done = sh(play.bin, "attack", play.scenario, run, "--top-up", 0, *more, check=False)
        print(done.stdout[-6000:], done.stderr)
        return done.returncode

    play.expect("D35", attack(play.run) == 0, "no attack gains on a sound run")
    for path in (folder / "inputs").glob("*.parquet"):
        sealed = collections.defaultdict(int)
        for own in pq.read_table(path).to_pylist():
            sealed[own["plan"], own["host"]] += numbers(own["input"]) + numbers(own["seal"])

        def unmasked(branch, sealed=sealed):
            return sum(sealed[branch["plan"], host] for host in branch["hosts"])

        rewrite(folder / "branches" / path.name, "row", unmasked)
        rewrite(folder / "edges" / path.name, "mask", lambda edge: 0 * numbers(edge["mask"]))
    play.expect("D35", attack(play.run, "--games", 0) == 1, "an attack gains when the masks are off")


def rewrite(path, column, numbers_of):
    table = pq.read_table(path)
    lines = table.to_pylist()
    for line in lines:
        cells = [number.to_bytes(16, "little", signed=True) for number in numbers_of(line)]
        line[column] = b"".join(cells) + line[column][-32:]
    pq.write_table(pa.Table.from_pylist(lines, table.schema), path)


def own_rows(branches, column):
    """Returns each host's row by plan and host: a branch that it sent, less those of its children."""
    sent_to, rows = collections.defaultdict(dict), {}
    for branch in branches:
        sent_to[branch["plan"], branch["dst"]][frozenset(branch["hosts"])] = numbers(branch["row"])[column]
    for branch in branches:
        who, below = (branch["plan"], branch["src"]), {*branch["hosts"]} - {branch["src"]}
        parts = {hosts: number for hosts, number in sent_to[who].items() if hosts <= below}
        if branch["src"] in branch["hosts"] and sorted(itertools.chain(*parts)) == sorted(below):
            rows[who] = numbers(branch["row"])[column] - sum(parts.values())
    return rows


def read(table, ledger, hits):
    """Each attacker takes what it knows off a home's row. A hit is within 50% of its power."""
    about = table["passes"][0]
    column = np.abs(np.array(about["kept_probes"]) - ledger[about["interval"]]["price"]).argmin()
    rows = own_rows(table["branches"], column)
    flows = collections.defaultdict(lambda: collections.defaultdict(int))
    feeders = collections.defaultdict(list)
    for edge in table["edges"]:
        plan, mask = edge["plan"], numbers(edge["mask"])[column]
        flows[plan, edge["dst"]][edge["src"]] += mask
        flows[plan, edge["src"]][edge["dst"]] -= mask
        feeders[plan, edge["dst"]].append(edge["src"])
    for own in table["inputs"]:
        home, true = (own["plan"], own["host"]), numbers(own["input"])[column]
        if own["generator"] or abs(true) < 0.1 * 2**56 or not feeders[home] or home not in rows:
            continue
        bare = rows[home] - numbers(own["seal"])[column] - sum(flows[home].values())
        guesses = {"all neighbours": bare, "all but one": bare + flows[home][feeders[home][0]]}
        for who, guess in (guesses | {"operator": rows[home]}).items():
            hits[who].append(abs(guess - true) <= 0.5 * abs(true))
