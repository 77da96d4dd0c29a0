"""The lanes.

Every lane is held against every rule of check.py; `checks` are the promises that it must really have tested.
"""

import bisect
import functools
import json
import re
import shutil
import subprocess
import sys
import time
import zlib
from pathlib import Path

import faults
import internals
import nemesis
from faults import blow, case, kill, start, strike
from market import DEVICES, bids
from rig import now, sh

LANES = {}
ALWAYS = "B1 B2 B3 B4 B5 B7 D1 D2 D3 D4 D6 D7 D12 D16 D17 D19 D20"
DEFAULTS = {"etcd": False, "auditors": 1, "brokers": 1}  # what `init` gives: one of each, on SQLite
SMALL = DEFAULTS | {"fleet": ((40, 1),) * 4 + ((0, 1),), "real": 1}


def lane(checks="", must_break="", name=None, **setup):
    def register(work):
        work.setup, work.checks, work.must_break = setup, f"{ALWAYS} {checks}".split(), must_break.split()
        LANES[name or work.__name__] = work
        return work

    return register


def storm_lane(name, deck=nemesis.EVERYTHING, checks="", **setup):
    lane(f"D5 D10 {checks}", name=name, **{"disks": True, "standing": (1, 6)} | setup)(
        lambda rig: nemesis.storms(rig, deck)
    )


storm_lane("storm")
storm_lane(
    "storm_gossip",
    checks="D37",
    consensus="gossip",
    period=20,
    deadline=18,
    fleet=((22, 1),) * 5 + ((20, 0), (0, 1)),
    min_homes=60,
)
storm_lane("storm_sqlite", **DEFAULTS)
storm_lane("storm_direct", brokers=0)
storm_lane(
    "storm_grid",
    auditors=1,
    connection={
        "target_kw": 120,
        "limit_kw": 200,
        "export_limit_kw": 60,
        "wholesale_price": 70,
        "peak_price": 80,
        "export_spread": 15,
    },
)
CELLS = {"cell_hosts": 3, "fleet": ((20, 1),) * 2 + ((20, 0),) * 9 + ((0, 1),), "brokers": 2, "auditors": 1}
storm_lane("storm_cells", nemesis.IN_CELLS, standing=(1, 11), **CELLS)
storm_lane("storm_clocks", nemesis.Deck(nemesis.KINDS + ["clock"] * 6), auditors=1)
storm_lane("storm_full_disks", nemesis.Deck(nemesis.KINDS + ["full"] * 6), auditors=1)
storm_lane(
    "storm_changes", nemesis.Deck(nemesis.KINDS + ["new directory", "retire", "new key"] * 3), auditors=1
)
storm_lane(
    "storm_commit",
    nemesis.AT_THE_COMMIT,
    period=5,
    deadline=4.5,
    fleet=((10, 1),) * 4,
    real=1,
    auditors=1,
    brokers=1,
    min_homes=20,
)
storm_lane("storm_street", fleet=((1, 0),) * 24 + ((0, 1),) * 3, auditors=1, min_homes=12, lead_in=45)
lane("D9", name="storm_brief", period=32, deadline=30, disks=True)(lambda rig: nemesis.brief_storms(rig))
lane("D9", name="storm_brief_sqlite", period=32, deadline=30, disks=True, **DEFAULTS)(
    lambda rig: nemesis.brief_storms(rig)
)
storm_lane(
    "storm_big",
    fleet=((1500, 1),) * 4 + ((1500, 0),) * 4 + ((0, 1),) * 2,
    levels=(0.97, 1, 1.03),
    period=15,
    deadline=12,
    real=1,
    standing=(),
)


@lane(
    "D10",
    **DEFAULTS,
    fleet=((1000, 1),) * 3 + ((40, 0),),
    levels=(0.97, 1, 1.03),
    real=0,
    connection={
        "target_kw": 15000,
        "limit_kw": 20000,
        "export_limit_kw": 20000,
        "wholesale_price": 70,
        "peak_price": 80,
        "export_spread": 15,
    },
)
def rounded_residual(rig):
    """A fleet so large that its records round the residual must clear at the price of the exact one."""
    time.sleep(7 * rig.period)
    with case(rig, "a small host is down", [rig.H[3]], "kill", "sent"):
        mend = strike(rig, "kill", [rig.H[3]])
        time.sleep(2 * rig.period)
        mend()
    blow(rig, "kill", "leader", "sent", 2 * rig.period)
    time.sleep(3 * rig.period)
    residuals = {record["residual_kw"] for record in list(rig.clients.records.values())}
    rig.expect("D2", 100 in residuals, f"a residual was rounded: {residuals}")


# The checker can fail.


@lane(must_break="B5", auditors=1, brokers=1, real=0)
def control(rig):
    """Coordinators altered to deliver a record before they append it."""
    with case(rig, "(altered coordinators)", rig.C):
        kill(rig.C)
        for node in rig.C:
            node.cmd = internals.altered(rig.repo / ".venv/bin/python", internals.DELIVERS_BEFORE_APPENDING)
        start(rig.C)
    time.sleep(2 * rig.period)


@lane(must_break="B2 B4 B7 D1 D2 D7 D10 D12", **SMALL)
def control_outside(rig):
    """Breaches that need no altered node: other bids than the checker knows, faults that it is not
    told of, a planted log line.
    """
    strike(rig, "wipe", rig.C + rig.H + rig.A)()
    rig.settle(now())
    generator, homes = rig.H[4], rig.H[0]
    generator.spoil = lambda text: re.sub(r"(?m),[^,\n]*\d,[^,\n]*\d$", ",1,2", text)
    homes.pause()
    time.sleep(2.5 * rig.period)
    homes.wake()
    generator.spoil = None
    rig.at_gate(-1)
    rig.A[0].wanted = False
    rig.A[0].process.kill()
    rig.history["logs"].append((now() + 2, "c0", '{"event": "proposing", "price": 61.2345}'))
    time.sleep(1.5 * rig.period)
    start(rig.A)  # the stale record is written only now
    rig.settle(now())


@lane(must_break="D1 D5 D19", **SMALL)
def control_doctored(rig):
    """Breaches that are written into the history of a calm run, each just outside what a rule allows."""
    first, history = rig.interval() + 1, rig.history
    rig.until(rig.gate(first + 5) + 4)
    planted = history["planted"] = []

    def plant_hold(n, source, at):
        """Host 0 marks interval `n` stale, with the setpoints of `source` cut to the present limits."""
        files = (zlib.decompress(data).decode().splitlines() for _, i, data, _ in history["acts"] if i == 0)
        _, *lines = next(file for file in files if file[-1].startswith(f"{source},"))
        present, rows = bids(rig.seed, 0, history["hosts"][0], n), []
        for _, agent, device, kw, *_ in (line.split(",") for line in lines):
            bid = present[(present[:, 0] == int(agent)) & (present[:, 1] == DEVICES.index(device))]
            rows.append(f"{n},{agent},{device},{min(max(float(kw), bid[:, 3].sum()), bid[:, 2].sum())},1,0,,")
        act = at, 0, zlib.compress("\n".join(["header", *rows]).encode()), False
        bisect.insort(history["acts"], act)
        planted.append(("D5", "a hold is the last setpoint", f"h0 interval {n}:"))

    plant_hold(first + 1, first + 1, at=rig.gate(first + 2) - 0.5)
    plant_hold(first + 3, first + 2, at=rig.gate(first + 4))

    for at, topic, payload in list(history["mqtt"]):
        if topic.endswith("battery/setpoint") and rig.gate(first) < at < rig.gate(first) + rig.deadline:
            command = json.loads(payload)
            command["setpoint_kw"] += 0.01
            bisect.insort(history["mqtt"], (at + 0.001, topic, json.dumps(command).encode()))
    planted.append(("D1", "a command follows from the bid", f"battery {first}:"))

    health = [answer for answer in history["api"] if answer[2:4] == ("/api/health", 200)]
    _, *asked, text = next(answer for answer in health if answer[0] > rig.gate(first))
    alarm = {"code": "ledger_diverged", "message": ""}
    for n, late_s, problems in ((first + 2, 0.1, []), (first + 3, 1.1, [alarm])):
        back_at = rig.gate(n) + rig.deadline
        faults.begin(rig, "(a made-up loss)", lost_ledger=True, start=back_at, healed=back_at, over=back_at)
        old = json.loads(text) | {"problems": problems}
        history["api"].append((back_at + late_s, *asked, json.dumps(old)))
        planted.append(("D19", "a console never goes back", f"{old['newest']['interval']} after {n}"))


# Power, disks and outages.


def power_cuts(rig):
    for when, hold_s in (
        ("sent", 0),
        ("append", 0),
        ("opened", 0),
        ("clearing", 12),
        ("before", 3),
        ("append", 25),
        ("sent", 0),
    ):
        blow(rig, "power cut", "everything", when, hold_s, limit_s=60)
    for role in ("operator", "board", "hosts", "site"):
        blow(rig, "power cut", role, "append", 0, limit_s=60)
    rig.wait_for("sent")
    time.sleep(1)
    told = {h: (h.dir / "bids/setpoints.csv").read_bytes() for h in rig.H if not h.real}
    with case(
        rig, "hosts lose power after acting, and are back within the interval", list(told), "power cut"
    ):
        strike(rig, "power cut", list(told))()
        rig.at_gate(-0.5)
        for host, before in told.items():
            rig.expect(
                "D3",
                (host.dir / "bids/setpoints.csv").read_bytes() == before,
                f"the same setpoints after a restart: {host.name}",
            )


lane("B6 D5 D10 D18", name="power_cut", disks=True)(lambda rig: power_cuts(rig))
lane("B6 D5 D10 D18", name="power_cut_sqlite", disks=True, **DEFAULTS)(lambda rig: power_cuts(rig))


HOLDS = SMALL | {
    "period": 10,
    "deadline": 5,
    "real": 0,
}  # as by default, a hold comes well before the next gate


@lane("D5", **HOLDS)
def hold_limits(rig):
    """W12. A gateway writes only the coming gate's rows, as deployment.md allows. Then no record comes."""
    rig.at_gate(1)
    rig.H[0].feed = rig.history["hosts"][0]["feed"] = "next"
    time.sleep(rig.period)
    blow(rig, "kill", "leader", "sent", 4 * rig.period)


@lane("D5", disks=True, **HOLDS)
def hold_full_disk(rig):
    """W13. A host's disk fills, with the gateway's folder where `enroll` puts it."""
    host = rig.H[0]
    rig.at_gate(4)
    with case(rig, "a host's disk is full", [host], "full"):
        mend = strike(rig, "full", [host])
        time.sleep(4 * rig.period)
        path = host.dir / "bids/setpoints.csv"
        rows = [line.split(",") for line in path.read_text().splitlines()[1:]] if path.exists() else []
        fresh = [row[:6] for row in rows if row[4] == "0"]
        rig.expect(
            "D5", not fresh, f"a full disk does not keep old rows fresh: in {rig.interval()}, {fresh[:1]}"
        )
        mend()


@lane("D5", disks=True, **HOLDS)
def hold_power_cut(rig):
    """W13. The hosts lose power a second after they have marked their devices stale."""
    for _ in range(2):
        with case(rig, "no coordinator, and then the hosts lose power", rig.C + rig.H, "power cut", "sent"):
            kill(rig.C)
            rig.until(rig.gate(rig.interval() + 1) + rig.deadline + 3.5)
            strike(rig, "power cut", rig.H)()
            start(rig.C)


def poll_the_feed(rig, until):
    while now() < until:
        rig.clients.ask(rig.C[0], "/openadr3/events?limit=2")
        time.sleep(0.5)


def was_reissued(rig, since):
    """The first two deadlines with no auditor: within 3 s, each route must repeat the last schedule."""
    records = [r for _, r in sorted(rig.clients.records.items()) if r["gate_closed_at"] > since]
    missed = [r["interval"] for r in records if r["reason"] == "no_auditor"]
    rig.expect("B6", len(missed) >= 2, f"stale records are written afterwards, and say why: {missed}")
    for n in missed[:2]:
        due, last = rig.gate(n) + rig.deadline, rig.clients.records[missed[0] - 1]
        answers = [(path, text) for t, _, path, _, text in list(rig.history["api"]) if due <= t <= due + 3]
        for route in ("/api/schedule", "/api/stream"):
            shown = [json.loads(text) for path, text in answers if path == route and text]
            wanted = {
                "interval": n,
                "status": "stale",
                "reason": "no_auditor",
                "hash": None,
                "prev_hash": last["hash"],
            }
            wanted |= {name: last[name] for name in ("price", "homes_kw")}
            is_reissued = any(wanted.items() <= each.items() for each in shown)
            rig.expect("B6", is_reissued, f"the last schedule is reissued at the deadline: {route} {n}")
        events = [event for path, text in answers if "openadr" in path and text for event in json.loads(text)]
        is_marked = any(each["id"] == f"interval-{n}" and "no_auditor" in str(each) for each in events)
        rig.expect("B6", is_marked, f"the last schedule is reissued at the deadline: OpenADR {n}")


@lane("B6 D5 D10 D30 D31", **SMALL | {"period": 8, "deadline": 5, "standing": (1,)})
def outage(rig):
    """No auditor, and then no coordinator for 15 periods."""
    began = now()
    rig.spawn(poll_the_feed, rig, began + 4.5 * rig.period)
    blow(rig, "kill", "auditor", "sent", 3 * rig.period)
    was_reissued(rig, began)
    with case(rig, "no coordinator for 15 periods", rig.C, when="sent"):
        kill(rig.C)
        time.sleep(15 * rig.period)
        rig.expect(
            "D20",
            rig.hushgrid("status", rig.C[0].config, check=False).returncode == 1,
            "status exits 1 in an outage",
        )
        start(rig.C)
    home = rig.H[-1]
    for kind in ("kill", "sigterm"):
        with case(rig, f"{kind} a home", [home], kind, "sent"):
            began, mend = now(), strike(rig, kind, [home])
            time.sleep(2)
            heard = [
                (topic.split("/")[-1], payload) for t, topic, payload in rig.history["mqtt"] if t > began
            ]
            rig.expect(
                "D30", ("availability", b"offline") in heard, f"a home that ends shows offline: {kind}"
            )
            rig.expect(
                "D30",
                kind == "kill" or ("setpoint", b'{"setpoint_kw":null}') in heard,
                "a home that is stopped hands its devices back",
            )
            mend()


@lane("D10 D14 D15", **SMALL)
def lost_ledger(rig):
    """The default deployment loses its only ledger, in each way that the runbook covers."""
    leader, backup = rig.C[0], rig.out / "backup.db"

    def ledger(*args):
        return rig.hushgrid("ledger", *args, check=False).returncode

    def whole(what):
        rig.expect(
            "D14",
            not ledger("verify", leader.config, "--expect", first_hash),
            f"a lost ledger is healed: {what}",
        )

    rig.at_gate(3)
    faults.snapshot(leader)
    rig.wait_for("clearing")
    rig.expect(
        "D15",
        not ledger("backup", leader.config, "--out", backup) and not ledger("verify", backup),
        "a backup during a clearing verifies",
    )
    for kind, plus_s in (("rollback", 3), ("wipe", 3), ("wipe", -0.5), ("rollback", 0.1)):
        rig.at_gate(3)
        first_hash = rig.clients.records[max(rig.clients.records)]["hash"]
        rig.at_gate(plus_s)
        blow(rig, kind, "leader", "now", 0)
        whole(kind)
    rig.at_gate(3)
    with case(rig, "the ledger is wiped and restored from a backup", [leader], "wipe"):
        mend = strike(rig, "wipe", [leader])
        rig.expect("D15", not ledger("restore", backup, "--into", leader.config), "a backup restores")
        mend()
    whole("restored")
    export = rig.out / "altered.jsonl"
    rig.expect(
        "D15",
        not ledger("export", leader.config, "--out", export) and not ledger("verify", export),
        "an export verifies",
    )
    export.write_text(re.sub(r'"price": ?', '"price":1', export.read_text(), count=1))
    rig.expect("D15", ledger("verify", export) == 1, "an altered export does not verify")


@lane("D10 D14", auditors=1, brokers=1, real=1)
def lost_members(rig):
    """Two or three of the ledger's disks are lost or old, while the coordinators run on."""
    rig.at_gate(4)
    for member in rig.M:
        faults.snapshot(member)
    for kind, roles in (
        ("rollback", "two members"),
        ("wipe", "two members"),
        ("rollback", "members"),
        ("wipe", "members"),
        ("wipe", "members+coordinators"),
    ):
        for plus_s in (4, -0.5):
            rig.at_gate(plus_s)
            known = rig.clients.records[max(rig.clients.records)]["hash"]
            blow(rig, kind, roles, "now", 0, limit_s=60)
            healed = not rig.hushgrid(
                "ledger", "verify", rig.C[0].config, "--expect", known, check=False
            ).returncode
            rig.expect("D14", healed, f"a lost ledger is healed: {kind} {roles}")


def still_in_the_ledger(rig, record, what):
    verify = rig.hushgrid("ledger", "verify", rig.C[0].config, "--expect", record["hash"], check=False)
    rig.expect("D14", not verify.returncode, f"a lost ledger is healed: {what}")


def newest_record(rig):
    rig.at_gate(0.4 * rig.period)
    return rig.clients.records[max(rig.clients.records)]


@lane("D10 D14", **SMALL)
def old_snapshot(rig):
    """F1. The only coordinator is put back, keys and all, to before its key was changed."""
    leader, old = rig.C[0], rig.out / "old-machine"
    for revokes in (False, True):
        rig.at_gate(4)
        leader.pause()
        sh("cp", "-a", leader.dir, old)
        leader.wake()
        with case(rig, "change the coordinator's key", free="D24"):
            new_key(rig, leader, revokes=revokes)
        time.sleep(2 * rig.period)
        acted_on = newest_record(rig)
        name = f"a snapshot whose key is {'revoked' if revokes else 'old'}"
        with case(rig, f"the coordinator is put back to {name}", [leader], "rollback", limit_s=60):
            kill([leader])
            shutil.rmtree(leader.dir)
            old.rename(leader.dir)
            leader.start()
            time.sleep(2.5 * rig.period)
            leader.copy_keys()  # the operator then brings it up to date
            rig.push()
        still_in_the_ledger(rig, acted_on, name)


@lane("D10 D14", **SMALL | {"real": 0, "fleet": ((30, 1),) * 5})
def late_holders(rig):
    """F2. The ledger is restored, or empty. The hosts that hold its lost records are 25 s late."""
    leader, away, holders, backup = rig.C[0], rig.H[0], rig.H[1:], rig.out / "backup.db"
    for restores in (True, False):
        rig.at_gate(4)
        absence = faults.begin(rig, "one host is away", [away], "kill" if restores else "wipe")
        bring_back = strike(rig, "kill" if restores else "wipe", [away])
        rig.at_gate(4)
        backup.unlink(missing_ok=True)
        rig.hushgrid("ledger", "backup", leader.config, "--out", backup)
        time.sleep(2 * rig.period)
        acted_on = newest_record(rig)
        loss = faults.begin(rig, f"the ledger is {'restored' if restores else 'empty'}", [leader], "wipe")
        lateness = faults.begin(rig, "its holders are late", holders, "pause")
        restart, wake = strike(rig, "wipe", [leader]), strike(rig, "pause", holders)
        if restores:
            rig.hushgrid("ledger", "restore", backup, "--into", leader.config)
        restart()
        bring_back()
        time.sleep(25)
        wake()
        rig.note(loss["name"])
        faults.recover(rig, [absence, lateness, loss], 60)
        still_in_the_ledger(rig, acted_on, loss["name"])


def mistyped_standby(rig, name, mistype):
    """It starts beside a good leader, and is then the first to be back after all coordinators were down."""
    standby = next(c for c in rig.C[1:] if c is not rig.leader)
    others, good = [c for c in rig.C if c is not standby], standby.config.read_text()
    bad, began = mistype(good), now()
    assert bad != good, "the config has changed its form"
    mistake = faults.begin(rig, name, free="D11", may_exit=[standby.name])
    kill([standby])
    standby.config.write_text(bad)
    with case(rig, f"{name}, beside the leader", free="D11"):
        standby.start()
        time.sleep(4 * rig.period)
    with case(rig, f"{name}, alone", others, "kill", "sent"):
        mend = strike(rig, "kill", others)
        time.sleep(3 * rig.period)
        kill([standby])
        standby.config.write_text(good)
        mend()
        standby.start()
    mistake.update(healed=now(), over=now())
    for _, node, code, *_ in (each for each in rig.history["exits"] if each[0] > began):
        rig.expect("D12", code == 2, f"a bad config exits 2: {node} gave {code}")
    rig.expect("D12", not standby.said("Traceback", began), "a bad config raises no exception")
    time.sleep(2 * rig.period)


@lane("D10 D11", auditors=1, brokers=1, real=1)
def wrong_prefix(rig):
    """F3."""
    mistype = functools.partial(re.sub, r"(?m)^\[ledger\]$", '[ledger]\nprefix = "/hushgrid"')
    mistyped_standby(rig, "a standby's prefix lacks its last slash", mistype)


@lane("D10 D11", auditors=1, brokers=1, real=1)
def wrong_timetable(rig):
    """F4."""
    mistype = functools.partial(re.sub, r"first_gate_at = .*", f"first_gate_at = {rig.t0 - 3600}")
    mistyped_standby(rig, "a standby's first gate is an hour early", mistype)


@lane("D13 D26", **SMALL)
def bad_files(rig):
    host = rig.H[1]
    for kind in ("bids", "record", "setpoints", "passes"):
        with case(
            rig,
            f"a bit flips in journal/{kind}",
            [host],
            "damage",
            "append" if kind in ("bids", "passes") else "sent",
            free="D13",
        ):
            time.sleep(0.3 * (kind in ("record", "setpoints")))
            mend, began = strike(rig, "kill", [host]), now()
            path = internals.newest_journal_file(host.data, kind)
            faults.flip(path, path.stat().st_size // 2)
            mend()
        rig.expect("D13", host.said("aside", began), f"damage is reported: {kind}")
    spoils = {
        "an extra cell": (",base,", ",base,x,"),
        "50 MW from a home": (r",base,[^,]*,[^,]*", ",base,50000,50000"),
        "nan": (r",base,[^,]*", ",base,nan"),
    }
    for name, (old, new) in spoils.items():
        rig.at_gate(3)
        with case(rig, f"a row with {name}", [host], "damage", free="D26", spoiled=[host.i]):
            host.spoil = functools.partial(re.sub, rf"(?m)^(\d+,{host.homes[0]}){old}", rf"\1{new}")
            rig.at_gate(3)
            left_out = rig.clients.records[rig.interval()]["left_out"]
            rig.expect(
                "D26",
                left_out == host.homes[:1] and (host.dir / "bids/problems.txt").exists(),
                f"only that agent is left out: {name}",
            )
            host.spoil = None


@lane("D26", **SMALL | {"real": 0, "fleet": ((40, 1),) * 4 + ((10, 0),) * 2, "unsealed": (4,)})
def cut_files(rig):
    """A file is cut amid a home's rows, twice running: at a row's end if it has checks, or else in a row."""
    for host, end in ((rig.H[4], "end\n"), (rig.H[5], "")):
        rig.at_gate(1)
        host.feed = rig.history["hosts"][host.i]["feed"] = "next"
        host.damage = lambda text, end=end: text + end
        agents = bids(rig.seed, host.i, rig.history["hosts"][host.i], 0)[:, 0]
        last = max(at for at in range(1, len(agents)) if agents[at] == agents[at - 1])
        time.sleep(2 * rig.period)
        with case(rig, f"a file with {'an end' if end else 'checks'} is cut", [host], spoiled=[host.i]):
            host.damage = lambda text, last=last, end=end: "".join(
                text.splitlines(keepends=True)[: 1 + last]
            )[: -2 if end else None]
            rig.at_gate()
            for k in range(2):
                is_out = agents[last] in newest_record(rig)["left_out"]
                rig.expect("D26", is_out, f"a bid that is cut is left out: {end!r}, {k}")
            host.damage = lambda text, end=end: text + end


@lane("B6 D10", **SMALL)
def shortage(rig):
    with case(rig, "the market is short", when="sent"):
        hosts = rig.history["hosts"]
        first = rig.interval() + 3
        for i in range(5):
            hosts[i]["short"] = range(first, first + 3)
        rig.until(rig.gate(first + 2) + 4)
    for n in range(first, first + 3):
        rig.expect("D2", rig.clients.records[n]["reason"] == "shortage", f"a shortage is called one: {n}")


# One fault at a time.


@lane("D10 D11", deadline=30)
def failover(rig):
    for kind, role, when in (
        ("kill", "leader", "append"),
        ("pause", "leader", "append"),
        ("cut", "leader", "opened"),
        ("pause", "leader", "opened"),
        ("kill", "raft leader", "append"),
        ("pause", "raft leader", "append"),
        ("cut", "raft leader", "opened"),
        ("wipe", "member", "append"),
        ("kill", "auditor", "opened"),
        ("pause", "two auditors", "opened"),
        ("cut", "audit raft leader", "opened"),
        ("kill", "leader's broker", "clearing"),
        ("pause", "leader's broker", "before"),
        ("kill", "leader+raft leader+audit raft leader", "opened"),
    ):
        blow(rig, kind, role, when, 12, free="D11", limit_s=60)


@lane("D10 D11")
def auditor(rig):
    """S12, and the loss of the auditor's log in mid-clearing."""
    blow(rig, "cut", "leader", "before", 42, peers=rig.A, free="D11")
    for kind, role in (
        ("kill", "auditors"),
        ("kill", "two audit members"),
        ("wipe", "auditors+audit members"),
        ("wipe", "two audit members"),
    ):
        blow(rig, kind, role, "opened", 2, limit_s=70)


@lane("D10", deadline=30, brokers=2, auditors=1, real=0, fleet=((30, 1),) * 6 + ((31, 0), (30, 0)))
def two_brokers(rig):
    """S11.

    Every node can reach both brokers, which can't reach each other. Hosts are excused for the first 30 s.
    """
    with case(rig, "two brokers can't reach each other", when="before", limit_s=120):
        noticing = faults.begin(rig, "(noticing)", rig.B)
        mend = strike(rig, "cut", rig.B, peers=rig.B)
        noticing.update(healed=now() + 18, over=now() + 30)
        time.sleep(74)
        mend()


@lane("D10 D11", deadline=120, real=0, **CELLS | {"fleet": ((20, 0),) * 9 + ((0, 1),) * 3})
def same_answer(rig):
    """Each kind of server is frozen, killed and cut off, at a drawn step. No host has an excuse."""
    for role in ("broker", "leader's broker", "concentrator", "leader", "auditor"):
        for kind in ("pause", "kill", "cut"):
            when = rig.random.choice(("now", "before", "clearing", "opened"))
            blow(rig, kind, role, when, 20, free="D11", behind=[], changes_nothing=True)


@lane("D10", **SMALL | {"deadline": 60})
def thin(rig):
    """S15. A real home on an ordinary uplink."""
    for rate in ("2mbit", "512kbit"):
        with case(rig, f"a home's uplink is {rate}", when="before", free="D8"):
            sh(
                "tc",
                "-n",
                rig.H[5].name,
                "qdisc",
                "add",
                "dev",
                "eth0",
                "root",
                "tbf",
                "rate",
                rate,
                "burst",
                "16k",
                "latency",
                "100ms",
            )
            time.sleep(45)
            sh("tc", "-n", rig.H[5].name, "qdisc", "del", "dev", "eth0", "root")


@lane("B12 B13 D10", **SMALL | {"period": 15, "deadline": 30, "fleet": ((50, 1),) * 4 + ((50, 0), (0, 1))})
def lossy(rig):
    """Every link loses packets. Then one host of 50 is frozen, and slow."""
    for percent in (1, 5):
        with case(rig, f"{percent}% of all packets are lost", when="before", free="B12"):
            mend = strike(rig, "loss", rig.everyone, percent)
            time.sleep(4 * rig.period)
            mend()
    for kind, size in (("pause", None), ("slow disk", 1.5)):
        blow(rig, kind, "homes' host", "clearing", 3 * rig.period, size, free="B13")


@lane("D10 D11 D30 D31", period=300, deadline=240, disks=True, lead_in=90)
def five_minutes(rig):
    """The default timetable. Machines lose power in the quiet between two gates, and no peer is told."""
    for roles, plus_s, hold_s in (
        ("leader's broker+auditor", 100, 5),
        ("leader+raft leader+audit raft leader", 280, 60),
    ):
        rig.until(rig.gate(rig.interval()) + plus_s)
        blow(rig, "power cut", roles, "now", hold_s, free="D11", limit_s=320)


# One bad home.


def newcomer(rig):
    host, rig.history["altered_host"] = rig.enroll(1), True
    rig.push()
    return host


@lane("B13 D8", **SMALL | {"real": 0, "period": 16, "deadline": 60})
def weak(rig):
    """S16. protocol.md: a slow host costs 2 to 4 s, and then about 0.5 s an interval."""
    host = newcomer(rig)
    host.cmd = internals.altered(rig.repo / ".venv/bin/python", internals.DAWDLES_AT_EACH_STEP)
    with case(rig, "a home dawdles 1.8 s at each step", [host], free="D8", away=[host], limit_s=80):
        host.start()
        time.sleep(4.5 * rig.period)
        records = rig.clients.records
        taken_s = min(records[n]["committed_at"] - rig.gate(n) for n in sorted(records)[-2:])
        rig.expect("B13", taken_s < 5, f"one slow home does not keep the rest waiting: {taken_s:.1f} s")
        host.kill()


@lane("D8 D27", **SMALL | {"real": 0, "deadline": 30})
def slow_consumer(rig):
    """S13. A home on a 2 Mbit/s uplink sends empty messages to itself, and reads none."""
    host = newcomer(rig)
    sh(
        "tc",
        "-n",
        host.name,
        "qdisc",
        "add",
        "dev",
        "eth0",
        "root",
        "tbf",
        "rate",
        "2mbit",
        "burst",
        "32k",
        "latency",
        "200ms",
    )
    with case(rig, "a deaf consumer", [host], "kill", "sent", free="D8", away=[host], limit_s=100):
        command = [sys.executable, "-c", internals.DEAF_CONSUMER, host.dir, host.source.name, rig.B[0].ip]
        hog = subprocess.Popen(["nsenter", f"--net=/run/netns/{host.name}", *command])
        time.sleep(40)
        hog.kill()
        peak_mb = (
            int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{rig.B[0].process.pid}/status").read_text())[1])
            >> 10
        )
        rig.expect("D27", peak_mb < 300, f"one home can't take a broker's memory: {peak_mb} MB")
    rig.history["faults"][-1]["healed"] = 9e18  # it never starts


# Clocks.


@lane("D10", **SMALL | {"standing": (4,)})
def boot_clock(rig):
    """W9. A node starts with its clock ahead, and NTP soon mends it."""
    for host, wrong_s in ((rig.H[4], 2), (rig.H[1], 2), (rig.H[5], 3 * rig.period)):
        rig.at_gate(2)
        with case(rig, f"{host.name} boots 4 periods ahead, for {wrong_s} s", [host], "kill"):
            host.kill()
            host.clock(4 * rig.period)
            host.start()
            time.sleep(wrong_s)
            host.clock(0)
        time.sleep(5 * rig.period)


@lane("D10", **SMALL | {"real": 0, "fleet": ((40, 1),) * 4 + ((1, 0),) * 2})
def vote(rig):
    """S10.

    After a power cut two single homes are back first, with clocks 8 periods ahead. All other clocks are
    right.
    """
    two = rig.H[4:]
    with case(rig, "two homes with wrong clocks are back first", rig.C + rig.H, "kill", "sent"):
        kill(rig.C + rig.H)
        mend = strike(rig, "clock", two, 8 * rig.period)
        start(rig.C + two)
        time.sleep(25)
        kill(two)
        mend()
        start(rig.H)
    rig.settle(now(), 90)


@lane("D9 D10", **SMALL | {"standing": (1, 4)})
def clocks(rig):
    """W23. One running node's clock steps."""
    for role, step_s in (
        ("generator", 3600),
        ("generator", -3600),
        ("home", 3600),
        ("home", -3600),
        ("leader", 3600),
        ("leader", -3600),
    ):
        blow(rig, "clock", role, "clearing", 22, step_s, free="D9")
        rig.at_gate(-1)
    for step_s in (3600, -3600):
        blow(rig, "clock", "auditor", "clearing", 14, step_s)


# Operations.


def new_key(rig, node, revokes=True):
    rig.authority("renew", node.source.name, "--new-key")
    rig.push()
    time.sleep(2)
    node.copy_keys()
    time.sleep(2)
    if revokes:
        rig.authority("revoke", node.source.name, "--superseded")
        rig.push()


@lane("D10 D23 D24", auditors=1)
def operations(rig):
    host = rig.enroll(10)
    host.start()
    with case(rig, "enrol a host", [host], "kill", "clearing", free="D24"):
        rig.push()
    rig.authority("retire", rig.H[5].homes[-1])
    with case(rig, "retire a home", when="opened", free="D24"):
        rig.push()
        rig.history["retired"][rig.H[5].homes[-1]] = now()
    with case(rig, "change every coordinator's key", free="D24"):
        for node in rig.C:
            new_key(rig, node)
    with case(rig, "replace the auditor's key", free="D24"):
        rig.authority("replace-auditor-key")
        rig.A[0].copy("auditor.key")
        rig.at_gate(4)
        rig.push()
        time.sleep(rig.period)
        rig.authority("revoke-auditor-keys")
        rig.push()
    host = rig.H[3]
    with case(rig, "revoke a host, and bring it back", [host, *rig.B], "kill", "sent", free="D24"):
        rig.authority("revoke", host.source.name)
        rig.push()
        rig.until(rig.gate(rig.interval() + 1) + 7)
        rig.expect(
            "D23",
            set(host.homes) <= set(rig.clients.records[rig.interval()]["left_out"]),
            "a revoked host is left out",
        )
        for broker in rig.B:
            strike(rig, "sigterm", [broker])()
            time.sleep(3)
        new_key(rig, host)


@lane("D21", **SMALL)
def access(rig):
    console, get = rig.C[0], rig.clients.get
    viewer = [
        "/openapi.json",
        "/api/schedule",
        "/api/schedule/0",
        "/api/history",
        "/api/stream",
        "/api/health",
    ]
    allowed = {
        "viewer": viewer,
        "metrics": ["/metrics"],
        "openadr": ["/openadr3/events", "/openadr3/programs"],
        "operator": ["/api/verify", "/api/export?format=csv"],
    }
    tokens = {role: rig.token(console, role, "--role", role) for role in allowed}
    time.sleep(1.5)
    for path in (path for paths in allowed.values() for path in paths):
        for token in (None, "wrong", rig.A[0].token):
            rig.expect("D21", get(console, path, token)[0] == 401, f"a route needs a token: {path}")
        for role, token in tokens.items():
            status = get(console, path, token)[0]
            rig.expect(
                "D21",
                status == (200 if role == "operator" or path in allowed[role] else 403),
                f"roles: {role} {path} {status}",
            )
    for token in (None, console.token):
        rig.expect(
            "D21", get(rig.A[0], "/api/log", token)[0] == 401, "the auditor's log needs a token of its own"
        )
    rig.hushgrid("token", console.config, "viewer", "--revoke")
    time.sleep(1.5)
    rig.expect("D21", get(console, "/api/schedule", tokens["viewer"])[0] == 401, "a revoked token stops")
    time.sleep(2 * rig.period)
