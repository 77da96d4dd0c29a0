"""Lanes on the auditor's workers, the archive of lists, sites, peak events and members' pay."""

import csv
import json
import math
import shutil
import time
from datetime import UTC, datetime
from decimal import ROUND_HALF_UP, Decimal

import faults
import internals
import records
from clients import ETCD
from faults import case, kill, strike
from home_lanes import comes
from lanes import CELLS, SMALL, lane, newest_record, still_in_the_ledger
from lie_lanes import STREET, corrupt, tell
from market import unscheduled
from misuse_lanes import export
from rig import PORT, Node, now
from upgrade_lanes import CONNECTION

STREET_IN_CELLS = STREET | {"brokers": 2, "cell_hosts": 4}


def set_workers(rig, workers):
    for replica in rig.A:
        replica.config.write_text(f"workers = {json.dumps(workers)}\n{replica.config.read_text()}")


def with_local_workers(rig):
    set_workers(rig, 2)


def with_remote_workers(rig):
    """Each machine gets the four files that auditor.md names."""
    (source := rig.out / "worker").mkdir()
    for name in ("node.toml", "node.key", "node.crt", "authority.crt"):
        shutil.copy(rig.A[0].source / name, source)
    command = ["auditor", "--worker", f"0.0.0.0:{PORT}"]
    rig.W = [Node(rig, f"w{i}", f"10.99.0.{70 + i}", command, source, "node.toml") for i in range(2)]
    set_workers(rig, [f"{worker.ip}:{PORT}" for worker in rig.W])


@lane("D10 D41", prepare=with_local_workers, **STREET_IN_CELLS)
def workers(rig):
    """The replica's own workers die or hang in a clearing. No host is excused."""
    for kind, count, when in (
        ("kill", 1, "before"),
        ("kill", 1, "clearing"),
        ("kill", 2, "opened"),
        ("kill", 2, "append"),
        ("suspend", 1, "before"),
        ("suspend", 2, "clearing"),
    ):
        running = [each for each in rig.A[0].family() if internals.WORKER_MODULE in each.cmdline()]
        rig.expect("D41", len(running) == 2, f"the replica keeps its workers running: {len(running)}")
        hit = rig.random.sample(running, count)
        with case(rig, f"{kind} {count} of the workers", when=when, free="D41"):
            for worker in hit:
                getattr(worker, kind)()
            time.sleep(0.8 * rig.period)
            for worker in hit if kind == "suspend" else ():
                worker.resume()
    with case(rig, "kill the replica, whose new workers have no proofs", rig.A, "kill", "opened", free="D41"):
        strike(rig, "kill", rig.A)()


@lane("B15", prepare=with_local_workers, **STREET_IN_CELLS)
def unproved_at_workers(rig):
    """The leader and every concentrator check nothing, so only a worker can refuse a home's lie."""
    servers, homes = rig.C + rig.K, rig.H[-2:]
    corrupt(rig, servers + homes)
    for home in homes:
        for lie in ("false_row", "beyond_its_rating"):
            record, _ = tell(rig, dict.fromkeys(servers, "checks_nothing") | {home: lie})
            is_refused = record["status"] == "stale" or home.homes[0] in record["left_out"]
            rig.expect("B15", is_refused, f"no record counts a false bid: {lie}")


@lane("D10 D14 D41 D42", prepare=with_remote_workers, **STREET_IN_CELLS)
def stolen_worker(rig):
    """Workers on other machines fail. Then the operator poses as the auditor, with all that a worker has.

    The true auditor's log is kept aside meanwhile, so those intervals get other records afterwards.
    """
    for kind, peers in (("power cut", None), ("cut", rig.K), ("cut", rig.A)):
        with case(rig, f"{kind} a worker {[n.name for n in peers or ()]}", when="before", free="D41"):
            mend = strike(rig, kind, rig.W[:1], peers=peers)
            time.sleep(0.8 * rig.period)
            mend()
    leader, auditor, python = rig.C[0], rig.A[0], rig.repo / ".venv/bin/python"
    acted_on = newest_record(rig)
    alarms = {"ledger_damaged", "record_refused"}
    with case(rig, "a worker's thief signs", [leader, auditor], "wipe", limit_s=60, true_alarms=alarms):
        since = now()
        faults.snapshot(auditor)
        restart = strike(rig, "kill", [leader, auditor])
        auditor.cmd = internals.altered(python, internals.SIGNS_WITH_A_WORKERS_SECRET)
        leader.cmd = internals.altered(python, internals.TAKES_ANY_COUNTERSIGNATURE)
        restart()
        assert all(rig.wait_for("sent") for _ in range(2)), "the thief wrote no records"
        time.sleep(3)
        verified = rig.hushgrid("ledger", "verify", leader.config, check=False)
        rig.expect("D42", verified.returncode == 1, "a ledger that a worker's thief has signed fails")
        kill([leader, auditor])
        rig.history["thiefs_log"] = leader.name, since, now()
        auditor.cmd = leader.cmd = None
        faults.roll_back(auditor)
        faults.wipe(leader)
        restart()
    still_in_the_ledger(rig, acted_on, "a worker's thief")


# The archive.


def with_long_lists(rig):
    """Half of the homes have left, by lot, so that the lists of those enrolled are worth archiving."""
    gone = [home for host in rig.H for home in host.homes if rig.random.random() < 0.5]
    rig.authority("retire", *gone)
    rig.history["retired"] |= dict.fromkeys(gone, rig.t0)


def day_files(members):
    return [path for member in members for path in member.data.glob("archive/*.db")]


FALSE_DAYS = {
    "other lists": internals.with_others_left_out,
    "no lists": lambda header, leaves: (header, []),
    "another header": lambda header, leaves: (header.replace(b"stale", b"fresh"), leaves),
}
LATE_START = {"period": 6, "deadline": 5, "lead_in": -6 * 3 * 288, "fleet": ((700, 1),) * 4, "real": 0}


@lane("D10 D14 D43", auditors=1, brokers=1, levels=(1,), prepare=with_long_lists, **LATE_START)
def archive(rig):
    """The market starts three days' records late. The first day's files are falsified, and then lost."""

    def all_have_it():
        return comes(lambda: len(day_files(rig.M)) == 3, 60)

    def exported():
        (path := rig.out / "day.jsonl").unlink(missing_ok=True)
        if rig.hushgrid("ledger", "export", rig.C[0].config, "--out", path, check=False).returncode:
            return None
        return [json.loads(line) for line in path.read_text().splitlines()[:288]]

    is_archived = all_have_it() and comes(lambda: any(m.said("are archived") for m in rig.M), 30)
    rig.expect("D43", is_archived, "each member archives the old day")
    true, kept = exported(), shutil.copy(day_files(rig.M)[0], rig.out)
    for name, alter in FALSE_DAYS.items():
        for liars in (rig.random.sample(rig.M, 2), rig.M):
            n = rig.random.randrange(288)
            what = f"{len(liars)} archives have {name} in record {n}"
            with case(rig, what, free="D43"):
                for path in day_files(liars):
                    internals.alter_archived(path, n, alter)
                shown = [rig.clients.ask(console, f"/api/schedule/{n}") for console in rig.C]
                rig.expect("D43", all(shown) or liars is rig.M, f"a console asks the next member: {what}")
                wanted = None if liars is rig.M else true
                rig.expect("D43", exported() == wanted, f"an export is true, or there is none: {what}")
                if liars is rig.M:
                    shutil.copy(kept, rig.M[0].data / "archive")
                is_mended = comes(lambda: internals.are_alike([kept, *day_files(rig.M)]), 60)
                rig.expect("D43", is_mended, f"each member copies a damaged day anew: {what}")
    for members in (rig.M[:1], rig.M[1:], rig.M):
        acted_on = newest_record(rig)
        with case(rig, f"{len(members)} members lose their disks", members, "wipe", limit_s=90):
            strike(rig, "wipe", members)()
        still_in_the_ledger(rig, acted_on, f"{len(members)} archives")
        rig.expect("D43", all_have_it() and exported() == true, f"the day is whole again: {len(members)}")


# Sites.


def servers_at(rig, site):
    return [node for node in rig.everyone if node.role != "h" and int(node.name[1:]) % 3 == site]


def layout(servers_by_site):
    def name(node):
        return f"https://{node.ip}:{ETCD}" if node.role in "me" else node.source.name

    return [f"site{k}={','.join(map(name, servers))}" for k, servers in enumerate(servers_by_site)]


@lane("D10 D44", disks=True, **CELLS | {"auditors": 3, "period": 20, "deadline": 45})
def sites(rig):
    """Each of three sites is lost in a clearing, and stays away for two more gates."""
    at = [servers_at(rig, site) for site in range(3)]
    said = rig.hushgrid("enroll", rig.grid, "sites", *layout([at[0] + at[2], at[1]]), check=False)
    rig.expect("D44", said.returncode and "site0" in said.stderr, f"two sites are refused: {said.stderr}")
    with case(rig, "the servers are dealt to three sites", when="sent", free="D44"):
        rig.authority("sites", *layout(at))
        rig.push()
    first = rig.C.index(rig.leader)
    for turn, (kind, when) in enumerate((("power cut", "clearing"), ("pause", "opened"), ("cut", "before"))):
        lost = at[(first + turn) % 3]
        with case(rig, f"{kind} {' '.join(n.name for n in lost)}", lost, kind, when, 60, free="D44"):
            mend = strike(rig, kind, lost)
            time.sleep(2.6 * rig.period)
            record = rig.clients.records.get(rig.interval(), {"left_out": "no record"})
            rig.expect("D44", not record["left_out"], f"two sites serve every home: {record['left_out']}")
            mend()


# Events and pay.

PREMIUM, CAP_KW, GUARD_KW, RATE = 400, 30, 100, Decimal("4.55")


def enrolled_kw(agent):
    return Decimal(1 + agent % 7) / 2


def with_members(rig):
    rig.authority("programme", "--premium", PREMIUM, "--events-a-month", 1, "--most-hours", 2)
    rows = [f"A-{agent},{enrolled_kw(agent)},{agent}\n" for host in rig.H for agent in host.homes]
    (rig.out / "members.csv").write_text("account,enrolled_kw,agent\n" + "".join(rows))
    rig.authority("invite", "--rating-kw=100", "--from", rig.out / "members.csv")


def call_event(rig, first, end):
    event = {"starts_at": rig.gate(first), "ends_at": rig.gate(end), "cap_kw": CAP_KW, "guard_kw": GUARD_KW}
    return rig.clients.get(rig.random.choice(rig.C), "/api/events", body=json.dumps(event))[0]


def expect_credits(rig, ledger, intervals):
    month, out = f"{datetime.fromtimestamp(rig.gate(intervals[0]), UTC):%Y-%m}", rig.out / "credits.csv"
    source = ["--dir", rig.grid, "--ledger", rig.C[0].config, "--so-far"]
    rig.hushgrid("settle", month, "--rate", RATE, *source, "--out", out)
    paid = {row["account"]: row["credit"] for row in csv.DictReader(out.read_text("utf-8-sig").splitlines())}
    fresh, counts = [n for n in intervals if ledger[n]["status"] == "fresh"], set()
    for agent in (agent for host in rig.H for agent in host.homes):
        counts.add(
            count := sum(agent not in ledger[n]["left_out"] + ledger[n + 1]["not_acted"] for n in fresh)
        )
        if count or not fresh:
            count += len(intervals) - len(fresh)
        owed = (enrolled_kw(agent) * RATE * count / len(intervals)).quantize(Decimal("0.01"), ROUND_HALF_UP)
        credit = paid[f"A-{agent}"]
        rig.expect("D46", credit == str(owed), f"a credit follows from the ledger: {credit} for {owed}")
    assert len(counts) > 1, "every home delivered alike"


ON_THE_GRID = SMALL | {"etcd": True, "connection": CONNECTION, "period": 6, "deadline": 5, "levels": (1, 4)}


@lane("D10 D45 D46", prepare=with_members, **ON_THE_GRID)
def event(rig):
    """An hour's event, in which the leader and two hosts fail. The solver goes by events.md's terms."""
    first = (rig.interval() + 3) // 12 * 12 + 12
    end, called_in = first + 12, newest_record(rig)["interval"] + 1
    for what, hours, is_allowed in (
        ("off the hour", (first, end + 1), False),
        ("too long", (first, first + 36), False),
        ("within the programme", (first, end), True),
        ("the same again", (first, end), True),
        ("one too many", (end + 24, end + 36), False),
    ):
        status = call_event(rig, *hours)
        is_right = status == (202 if is_allowed else 400)
        rig.expect("D45", is_right, f"only events within the programme are taken: {what}, {status}")
    rig.history["event_terms"] = {
        n: CONNECTION | {"target_kw": CAP_KW if first <= n < end else GUARD_KW, "peak_price": PREMIUM}
        for n in range(called_in, end + 288)
    }
    rig.until(rig.gate(first) + 2)
    for kind, nodes, when in (
        ("pause", rig.H[:1], "append"),
        ("kill", rig.H[1:2], "sent"),
        ("power cut", [rig.leader], "opened"),
    ):
        with case(rig, f"{kind} {nodes[0].name}", nodes, kind, when):
            mend = strike(rig, kind, nodes)
            time.sleep(1.5 * rig.period)
            mend()
    rig.until(rig.gate(end + 2) + 3)
    expect_credits(rig, export(rig, rig.C[0].config), range(first, end))


# The ramp limit and the schedule.


@lane("D10 D56", **ON_THE_GRID | {"period": 8, "deadline": 7, "levels": (0.6, 1, 1.5)})
def schedule(rig):
    """Four periods are nominated, and the leader dies in each. Every record must aim as schedule.md says."""
    first, length, prices = rig.interval() + 4, 6, [150, 130]
    means = [rig.random.randrange(20, 110) for _ in range(4)]
    posted = {"starts_at": rig.gate(first), "step_s": length * rig.period, "import_kw": means}
    posted |= dict(zip(("up_price", "down_price"), prices, strict=True))
    status, text = rig.clients.get(rig.random.choice(rig.C), "/api/nominations", body=json.dumps(posted))
    rig.expect("D56", status in (200, 202), f"a schedule is taken: {status} {text[:200]}")
    for period, when in enumerate(("before", "opened", "append", "sent")):
        rig.until(rig.gate(first + period * length + 1))
        faults.blow(rig, "kill", "leader", when, 2)
    rig.until(rig.gate(first + 4 * length) + 4)
    ledger = export(rig, rig.C[0].config)
    for n in (n for n in range(first, first + 4 * length) if ledger[n]["status"] == "fresh"):
        shape, period = records.shape(ledger[n]), (n - first) // length
        start, kw = first + period * length, means[period]
        left, step = start + length - n, [*means, kw][period + 1] - kw
        lean = math.copysign(max(abs(step) - 0.07 * CONNECTION["limit_kw"], 0) / 2, step)
        owed_kw = shape.get("owed_kw", 0)
        aim_kw = kw + (owed_kw - (left - 1) * lean) / left - ledger[n]["residual_kw"]
        is_kept = shape.get("nomination") == [start, start + length, kw, *prices]
        rig.expect("D56", is_kept, f"a nomination outlasts its leader: {n} has {shape}")
        rig.expect(
            "D56", abs(shape.get("aim_kw", 0) - aim_kw) <= 0.01, f"it aims at {aim_kw}: {n} has {shape}"
        )
        if not any(ledger[k]["meter_stale"] or ledger[k]["reason"] for k in range(start, n + 1)):
            nets = (r["import_kw"] - r["residual_kw"] + unscheduled(r["interval"]) for r in ledger[start:n])
            short_kw = sum(kw - metered_kw for metered_kw in nets)
            rig.expect("D56", abs(owed_kw - short_kw) <= 0.01, f"it owes {short_kw}: {n} has {shape}")
