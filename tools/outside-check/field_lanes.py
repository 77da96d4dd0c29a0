"""Lanes in which each home has a connection of its own, in cells of the default size.

`hushgrid run --field --swarm` plays the homes and their faults. The servers are unaltered processes, which
these lanes strike from outside. Its files are judged with this check's own solver.
"""

import collections
import contextlib
import json
import os
import random
import re
import signal
import subprocess
import time

import internals
import numpy as np
import psutil
from played_lanes import lane

LINES = "--faults standard --delay-ms 10 --jitter-ms 10 --far-homes 0.01 --slow-disks 0.01 --thin-lines 0.01"
REPLICAS = "--coordinators 3 --auditors 3 --ledger etcd --sites 3"
HOMES_FAULTS = {"agent_crash", "slow_host", "liar"}


def lines_of(path):
    """A log may end in half a line, or hold a broker's plain text."""
    found = []
    for line in path.read_text().splitlines():
        with contextlib.suppress(ValueError):
            found.append(json.loads(line))
    return found


class Field:
    """A run that is under way. Its deadline is the default's, so that no wait is shortened."""

    def __init__(self, play, scenario, run, period_s, env=None):
        self.play, self.period_s, self.draw = play, period_s, random.Random(play.seed)
        play.make(f"{scenario} {LINES}")
        settings = play.scenario / "scenario.toml"
        settings.write_text(settings.read_text().replace("min_homes = 1\n", "min_homes = 3000\n"))
        command = [play.bin, "run", play.scenario, "--out", play.run, "--field", "--swarm", *run.split()]
        self.process = subprocess.Popen([*command, f"--period-s={period_s}"], env=os.environ | (env or {}))
        while not (play.run / "logs/coordinator-0.log").exists() or not self.said("committed"):
            assert self.process.poll() is None, "the run ended before its first record"
            time.sleep(1)
        config = next((play.run / "setup/coordinator-0").glob("*.toml")).read_text()
        self.t0 = float(re.search(r"first_gate_at = (.*)", config)[1])

    def said(self, words):
        lines = (line for log in (self.play.run / "logs").glob("coordinator-*") for line in lines_of(log))
        return sorted((line for line in lines if words in line["event"]), key=lambda line: line["at"])

    def until(self, interval, plus_s):
        time.sleep(max(0, self.t0 + interval * self.period_s + plus_s - time.time()))

    def pick(self, role, index=None):
        """Returns a node's name, and its process with all that it has started."""
        if role == "leader":
            role, index = "coordinator", int(self.said("leading")[-1]["node"].split("-")[1])
        nodes = json.loads((self.play.run / "processes.json").read_text())
        node = self.draw.choice([it for it in nodes if it["role"] == role and index in (None, it["index"])])
        process = psutil.Process(node["pid"])
        return f"{role}-{node['index']}", [process, *process.children(recursive=True)]

    def strike(self, interval, plus_s, kind, roles, after="gate", hold_s=8):
        """`plus_s` counts from the interval's gate or its record. `run` restarts a node that is killed."""
        self.until(interval, -1)
        names, families = zip(*map(self.pick, roles.split("+")), strict=True)
        family = [process for each in families for process in each]
        while after == "record" and all(it["interval"] < interval for it in self.said("committed")):
            time.sleep(0.005)
        time.sleep(plus_s) if after == "record" else self.until(interval, plus_s)
        send(family, signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
        print(f"{interval}: {kind} {' '.join(names)}, {plus_s:.2f} s after the {after}")
        if kind == "pause":
            time.sleep(hold_s)
            send(family, signal.SIGCONT)

    def judge(self, promise):
        """No server's fault excuses a home. Returns the ledger, and whom each kind of fault hit."""
        play, hit = self.play, collections.defaultdict(set)
        assert not self.process.wait(), "the run failed"
        ledger, told = play.judge(promise), play.table(play.run / "setpoints")
        for fault in lines_of(play.run / "faults.jsonl"):
            if fault["kind"] in HOMES_FAULTS:
                hit[fault["interval"], fault["kind"]].update(fault["agents"])
        streak, agents = collections.Counter(), {*told["agent"].tolist()}
        for n, r in enumerate(ledger):
            unwell = {agent for kind in HOMES_FAULTS for agent in hit[n, kind]}
            missing = {*r["left_out"]} - unwell - hit[n - 1, "agent_crash"]
            print(f"{n}: {len(missing)} healthy homes left out")
            play.expect("D7", len(missing) <= 0.005 * len(agents - unwell), f"{n}: {len(missing)} left out")
            streak = collections.Counter({agent: streak[agent] + 1 for agent in missing})
            play.expect("D7", max(streak.values(), default=0) < 3, f"{n}: left out three times running")
            these = (told["interval"] == n) & ~told["stale"]
            play.expect("B5", (told["hash"][these] == r["hash"]).all(), f"{n}: an act on another record")
            play.expect("B5", not (told["acted_at"][these] < r["committed_at"]).any(), f"{n}: an early act")
            if r["status"] == "fresh" and n + 1 < len(ledger) and ledger[n + 1]["not_acted"] is not None:
                acted = {*told["agent"][these & ~np.isnan(told["acted_at"])].tolist()}
                listed, idle = {*ledger[n + 1]["not_acted"]}, agents - acted - {*r["left_out"]}
                play.expect("D54", idle <= listed, f"{n}: not_acted lacks {sorted(idle - listed)[:9]}")
                wronged = listed & acted - unwell - hit[n + 1, "agent_crash"]
                play.expect("D54", not wronged, f"{n}: not_acted has {len(wronged)} that acted")
        for log in (play.run / "logs").iterdir():
            play.expect("D12", "Traceback" not in log.read_text(), f"an exception in {log.name}")
        return ledger, hit

    def expect_the_judge_to_agree(self):
        self.play.expect("D35", self.play.check(self.play.run) == 0, "a sound run passes")


def send(family, number):
    for process in family:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def expect_liars_out(field, ledger, hit):
    for n, r in enumerate(ledger):
        liars = hit[n, "liar"]
        field.play.expect("D38", liars and liars <= {*r["left_out"]}, f"{n}: the liars {liars} are left out")


@lane
def field_failover(play):
    """7,500 homes with three liars. Each kind of server dies or freezes, at a drawn moment of a clearing."""
    blows = [
        (kind, roles)
        for roles in ("leader", "concentrator", "broker", "auditor", "leader+concentrator")
        for kind in ("kill", "pause")
    ]
    scenario = (
        f"--homes 7500 --generators 12 --intervals {len(blows) + 3} --price-jumps --liars 3 --lie-kw 900"
    )
    field = Field(play, scenario, REPLICAS, 30)
    for n, (kind, roles) in enumerate(field.draw.sample(blows, len(blows)), 2):
        field.strike(n, field.draw.uniform(-0.5, 3.5), kind, roles)
    expect_liars_out(field, *field.judge("D11"))
    field.expect_the_judge_to_agree()


@lane
def field_delivery(play):
    """Servers die or freeze while a record and its receipts are on their way. `not_acted` must stay true."""
    blows = [
        (kind, roles)
        for roles in ("leader", "concentrator", "broker", "leader+concentrator")
        for kind in ("kill", "pause")
    ]
    field = Field(play, f"--homes 7500 --generators 12 --intervals {len(blows) + 3}", "--coordinators 2", 25)
    for n, (kind, roles) in enumerate(field.draw.sample(blows, len(blows)), 2):
        field.strike(n, field.draw.choice([0, 0.1, 0.7]), kind, roles, after="record")
    field.judge("D11")
    field.expect_the_judge_to_agree()


@lane
def field_false_rows(play):
    """In cells of 2,500, liars hand in rows that their proofs don't bear out. So each host owes evidence."""
    (play.out / "sitecustomize.py").write_text(internals.LIARS_GIVE_FALSE_ROWS)
    scenario = "--homes 5000 --generators 12 --intervals 6 --liars 3 --lie-kw 900"
    field = Field(play, scenario, "--coordinators 2", 30, {"PYTHONPATH": str(play.out)})
    field.strike(3, field.draw.uniform(2, 4), "kill", "leader")
    field.strike(4, field.draw.uniform(2, 4), "kill", "concentrator")
    expect_liars_out(field, *field.judge("D8"))
    assert internals.LIE_STRUCK in "".join(log.read_text() for log in (play.run / "logs").glob("host-*"))


@lane
def slow_concentrator(play):
    """One concentrator runs a fifth of the time, in short turns. Its cell must go to the spare one."""
    field = Field(play, "--homes 7500 --generators 12 --intervals 11", "--concentrators 4", 20)
    field.until(2, -8)
    running = [field.pick("concentrator", index) for index in range(4)]
    name, family = max(running, key=lambda node: sum(node[1][0].cpu_times()[:2]))
    print(f"{name} is slow from interval 2")
    while field.process.poll() is None and time.time() < field.t0 + 10 * field.period_s:
        send(family, signal.SIGSTOP)
        time.sleep(0.2)
        send(family, signal.SIGCONT)
        time.sleep(0.05)
    field.judge("D55")
    moves = [line for line in field.said("has moved") if line["at"] > field.t0 + field.period_s]
    print(*(f"{(it['at'] - field.t0) / field.period_s:.2f}: {it}" for it in moves), sep="\n")
    left = [it for it in moves if f"concentrator-{it['concentrator']}" != name]
    play.expect("D55", len(moves) == len(left) == 1, f"one cell leaves it, once: {len(moves)} moves")
    field.expect_the_judge_to_agree()


@lane
def field_look(play):
    """50,000 homes meet price jumps. The leader dies in one look, and a concentrator freezes in another."""
    field = Field(play, "--homes 50000 --intervals 7 --price-jumps", "--coordinators 2 --concentrators 5", 60)
    field.strike(3, field.draw.uniform(0.2, 1), "kill", "leader")
    field.strike(5, field.draw.uniform(-0.5, 0.5), "pause", "concentrator")
    ledger, _ = field.judge("D50")
    looks, openings = field.said("look"), lines_of(play.run / "openings.jsonl")
    print(*looks, sep="\n")
    play.expect("D50", any(look.get("outcome") == "placed" for look in looks), "no look placed a window")
    for n in range(len(ledger)):
        seen = [each for each in openings if each["interval"] == n and each.get("look")]
        sizes = {each["homes"] for each in seen}
        play.expect("D50", len(seen) <= 13 and len(sizes) <= 1, f"{n}: one look, at 13 prices at most")
        play.expect("D50", not any(each["exact"] for each in seen), f"{n}: a look is blurred")
        play.expect("D50", all(3300 <= size <= 5500 for size in sizes), f"{n}: two cells, and not {sizes}")
    field.expect_the_judge_to_agree()
