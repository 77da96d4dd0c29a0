"""Lanes with thieves, a dishonest broker or operator, and ledgers that rot or differ."""

import contextlib
import http.client
import json
import re
import resource
import shutil
import socket
import ssl
import struct
import subprocess
import sys
import time
from pathlib import Path

import faults
import internals
import records
from clients import ETCD, HTTP, UNREACHABLE
from faults import case, kill, start, strike
from home_lanes import comes, spellings
from lanes import SMALL, lane, newcomer, newest_record
from market import meter
from rig import NATS, PORT, now


def broker_refuses(rig, token, line):
    tls = ssl.create_default_context(cafile=rig.B[0].dir / "broker-authority.crt")
    with socket.create_connection((rig.B[0].ip, NATS), 10) as plain:
        plain.recv(9999)
        with tls.wrap_socket(plain, server_hostname=rig.B[0].ip) as link:
            hello = json.dumps({"jwt": token, "verbose": False})
            link.sendall(f"CONNECT {hello}\r\n{line}\r\nPING\r\n".encode())
            answer = next(x for x in link.makefile("rb") if x.startswith((b"PONG", b"-ERR")))
            return answer.startswith(b"-ERR")


@lane("D10 D22 D28", **SMALL)
def bad_broker(rig):
    """The broker reads, repeats, alters and misdirects messages, with its own certificate."""
    broker, token = rig.B[0], (rig.H[0].dir / "broker.jwt").read_text().strip()
    rig.expect("D22", not broker_refuses(rig, token, "SUB hushgrid.host-0.* 0 1"), "a token reads its inbox")
    for whose, line in (
        ("", ""),
        (token[:-6] + "AAAAAA", ""),
        (token, "PUB hushgrid.coordinator-0.host-1 0\r\n"),
        (token, "PUB hushgrid.host-1.coordinator-0 0\r\n"),
        (token, "PUB hushgrid.all.0.coordinator-0 0\r\n"),
        (token, "SUB hushgrid.host-1.* 1"),
        (token, "SUB hushgrid.host-1.* 0 1"),
        (token, "SUB hushgrid.*.* 0 1"),
        (token, "SUB $SYS.> 1"),
    ):
        rig.expect("D22", broker_refuses(rig, whose, line), f"a token acts only as its node: {line}")

    def do(misdeed):
        (broker.dir / "new").write_text(misdeed)
        (broker.dir / "new").replace(broker.dir / "misdeed")

    with case(rig, "the broker is replaced", [broker], "kill", "sent"):
        mend = strike(rig, "kill", [broker])
        broker.config.write_text(broker.config.read_text().replace(f":{NATS}", f":{NATS + 100}"))
        do("nothing 0")
        mend()
        command = [Path(__file__).with_name("meddler.py"), broker.dir, broker.ip, NATS, NATS + 100]
        command.append(rig.H[-1].source.name)
        subprocess.Popen(["nsenter", f"--net=/run/netns/{broker.name}", sys.executable, *map(str, command)])
    for misdeed in ("duplicate 100", "replay 2", "replay 30", "pose 2", "pose 30", "flip 0.3", "flip 3"):
        with case(rig, f"the broker does: {misdeed}%", [broker], when="before", limit_s=90):
            do(misdeed)
            time.sleep(3.5 * rig.period)
            do("nothing 0")
    seen, home = (broker.dir / "seen").read_bytes(), rig.H[-1]
    found = [x for n in range(rig.interval()) for x in spellings(meter(home.i, n)) if x in seen]
    rig.expect("D28", len(seen) > 1e6 and not found, f"no reading passes the broker: {found}")
    for record in list(rig.clients.records.values()):
        plain = record["price"] and struct.pack(">d", record["price"]) in seen
        rig.expect("D22", not plain, f"the broker can't read a record: {record['interval']}")


def is_left_out(rig, host, promise, what):
    first = rig.interval() + 1
    for interval in (first, first + 1):
        while interval not in rig.clients.records and now() < rig.gate(interval + 3):
            time.sleep(0.1)
        record = rig.clients.records[interval]
        is_out = record["status"] == "fresh" and set(host.homes) <= set(record["left_out"])
        rig.expect(promise, is_out, f"{what}: interval {record['interval']}")


def may_read_the_ledger(member, key):
    tls = ssl.create_default_context(cafile=member.dir / "ledger-authority.crt")
    tls.load_cert_chain(key)
    with contextlib.suppress(*UNREACHABLE):
        link = http.client.HTTPSConnection(member.ip, ETCD, context=tls, timeout=3)
        link.request("POST", "/v3/kv/range", '{"key": "AA=="}')
        return link.getresponse().status == 200
    return False


@lane("D10 D22 D23", auditors=1, brokers=1, real=1)
def stolen_keys(rig):
    """Thieves run a host and a coordinator. They get good broker tokens, so the nodes must refuse them."""
    host, other = rig.H[5], rig.out / "other-grid"
    addresses = ["--coordinator", f"{rig.C[0].ip}:{PORT}", "--auditor", f"{rig.A[0].ip}:{PORT}"]
    timetable = ["--period-s", rig.period, "--deadline-s", rig.deadline, "--first-gate-at", rig.t0]
    rig.hushgrid("init", other, *addresses, *timetable, "--broker", f"{rig.B[0].ip}:{NATS}", "--island")
    for each in rig.H[: host.i + 1]:
        rig.hushgrid(
            "enroll",
            other,
            "host",
            "--rating-kw=100",
            "--homes",
            len(each.homes),
            "--generators",
            len(each.gens),
        )
    papers = ("node.key", "node.crt", "authority.crt", "directory.signed")
    with case(rig, "another authority's host has this one's token", [host], "wipe", "sent", free="D22"):
        mend = strike(rig, "wipe", [host])
        host.copy(*papers, source=other / "nodes" / host.source.name)
        mend()
        is_left_out(rig, host, "D22", "a host of another authority is not heard")
        mend = strike(rig, "wipe", [host])
        host.copy(*papers)
        mend()
    old = rig.out / "before"
    old.mkdir()
    shutil.copy(rig.grid / "directory.signed", old)
    with case(rig, "a thief has a host's key", [host, *rig.C], "kill", "sent", may_exit=[host.name]):
        rig.authority("revoke", host.source.name)
        rig.authority("renew", host.source.name, "--new-key")
        rig.push()
        time.sleep(2)
        mend = strike(rig, "wipe", [host])  # so that it has not heard
        host.copy("broker.jwt")
        mend()
        is_left_out(rig, host, "D23", "a stolen key is refused, though its node has a new one")
        for node in rig.C:
            node.copy("directory.signed", source=old)
        is_left_out(rig, host, "D23", "an old directory is not taken")
        strike(rig, "kill", rig.C)()
        time.sleep(rig.period)
        is_left_out(rig, host, "D23", "an old directory is not taken after a restart")
        rig.push()
        host.copy_keys()
    thief, honest = rig.C[2], rig.C[:2]
    key = thief.dir / "ledger-client.pem"
    rig.expect("D23", all(may_read_the_ledger(m, key) for m in rig.M), "a coordinator's key opens the ledger")
    with case(rig, "a thief has a coordinator's key", rig.C, "kill", "sent", 60, may_exit=[thief.name]):
        run_thief = strike(rig, "wipe", [thief])
        rig.authority("revoke", thief.source.name)
        for node in honest:
            node.copy("directory.signed", source=rig.grid)
        time.sleep(rig.period)
        rig.settle(now())
        rig.expect("D23", not any(may_read_the_ledger(m, key) for m in rig.M), "a revoked key is refused")
        rig.authority("renew", thief.source.name, "--new-key")
        thief.copy("broker.jwt")
        rig.at_gate(5)
        kill(honest)
        since = now()
        run_thief()
        time.sleep(4 * rig.period)
        written = [each for each, at in list(rig.history["seen"].items()) if at > since + 1]
        rig.expect("D23", not written, f"a revoked coordinator commits nothing: {written}")
        kill([thief])
        start(honest)


def warnings(rig):
    log = rig.hushgrid("auditor-log", rig.A[0].config, "--json", check=False).stdout
    return [warning for line in log.splitlines() for warning in json.loads(line)["warnings"]]


def alter_the_leader(rig, code):
    with case(rig, "(the coordinator is altered)", rig.C, when="sent"):
        kill(rig.C)
        rig.C[0].cmd = internals.altered(rig.repo / ".venv/bin/python", code)
        start(rig.C)
    time.sleep(3 * rig.period)


@lane("D18", **SMALL | {"period": 5, "deadline": 4.5, "real": 0})
def watched(rig):
    """A home is out of every other interval: auditor.md gives that two and a half hours, or 30 intervals."""
    host, home = rig.H[0], rig.H[0].homes[3]
    rig.expect("D18", not warnings(rig), "an honest operator draws no warning")
    with case(rig, "a home is dropped again and again", [host], "damage", spoiled=[host.i]):
        host.spoil = lambda text: re.sub(rf"(?m)^(\d*[02468],{home}),base,[^,]*", r"\1,base,nan", text)
        time.sleep(36 * rig.period)
        host.spoil = None
    named = {agent for w in warnings(rig) if w["code"] == "dropped_often" for agent in w["agents"]}
    rig.expect("D18", named == {home}, f"a home that is dropped often is named: {named}")
    alter_the_leader(rig, internals.OPENS_ALL_EXACT_PRICES)
    codes = {w["code"] for w in warnings(rig)}
    rig.expect("D18", "needless_openings" in codes, f"a needless opening draws a warning: {codes}")


@lane(**SMALL | {"real": 0})
def greedy(rig):
    """N37. The leader asks for every opening that it can get."""
    alter_the_leader(rig, internals.OPENS_ALL_EXACT_PRICES + internals.OPENS_ALL_BLURRED_PRICES)
    sets = [s for _, page in rig.history["audit"] for s in page["sets"]]
    assert any(len(s["prices"] + s["blurred"]) >= 24 for s in sets), "the leader was not greedy"


def export(rig, source):
    path = rig.out / "export.jsonl"
    path.unlink(missing_ok=True)
    rig.hushgrid("ledger", "export", source, "--out", path)
    return [json.loads(line) for line in path.read_text().splitlines()]


def forge(path, lines, count, period=0, **changes):
    """The lines, and then stale records that chain to them."""
    lines, blank = list(lines), "price_lo price_hi fill total_lo_kw total_hi_kw bound_kw consensus"
    for _ in range(count):
        last = lines[-1]
        record = last | dict.fromkeys([*blank.split(), "countersignature"]) | {"ratio_terms": []}
        record |= {"interval": len(lines), "status": "stale", "reason": "deadline", "prev_hash": last["hash"]}
        record["gate_closed_at"] += period
        lines.append(record | changes | {"hash": records.record_hash(record | changes)})
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return path


@lane("D10 D13 D15 D25", auditors=1, brokers=1, real=1)
def rot(rig):
    """Bits flip in records on etcd's disks. Then a ledger with another history is restored."""
    time.sleep(2 * rig.period)
    for what, back, is_running in (
        ("raft leader", 2, True),
        ("member", 0, True),
        ("two members", 1, True),
        ("member", 0, False),
    ):
        n = newest_record(rig)["interval"] - back
        record, members = export(rig, rig.C[0].config)[n], faults.pick(rig, what, rig.random)
        with case(rig, f"record {n} rots on {what}", members, "damage", limit_s=90):
            began, mend = now(), list if is_running else strike(rig, "kill", members)
            for member in members:
                member.is_rotten = True
                assert internals.rot_record(member.data, records.hashed_bytes(record)), "nothing was damaged"
            mend()
            for _ in range(3):
                for console in rig.C:
                    rig.clients.ask(console, f"/api/schedule/{n}")
                    rig.clients.ask(console, "/api/history?limit=50")
                copy = rig.out / f"copy-{now()}.jsonl"
                if not rig.hushgrid(
                    "ledger", "export", rig.C[0].config, "--out", copy, check=False
                ).returncode:
                    served = json.loads(copy.read_text().splitlines()[n])
                    rig.expect("D13", served == record, "damage is never exported")
            for member in members:
                is_told = not is_running or comes(lambda m=member, t=began: m.said("damaged", t), 90)
                rig.expect("D13", is_told, f"damage is reported: {member.name}")
        for member in members:
            member.is_rotten = False
    with case(rig, "another history is restored", rig.C, "kill", "sent"):
        kill(rig.C)
        ours, backup = export(rig, rig.C[0].config), rig.out / "backup.db"
        rig.hushgrid("ledger", "backup", rig.C[0].config, "--out", backup)
        for shared, count in ((2, len(ours)), (len(ours) - 1, 3), (len(ours) - 1, 1), (2, 1)):
            theirs = forge(rig.out / "theirs.jsonl", ours[:shared], count)
            rig.hushgrid("ledger", "verify", theirs)
            for target in (rig.C[0].config, backup):
                code = rig.hushgrid("ledger", "restore", theirs, "--into", target, check=False).returncode
                is_refused = code and export(rig, target) == ours
                rig.expect(
                    "D15", is_refused, f"another history is not restored: {shared}+{count} {target.name}"
                )
        start(rig.C)
    later = forge(rig.out / "later.jsonl", ours, 1, version=99)
    stored = records.hashed_bytes(json.loads(later.read_text().splitlines()[-1]))
    internals.append_to_sqlite(backup, len(ours), stored[:2] + bytes([stored[2] + 1]) + stored[3:] + b"\xc0")
    for source, words in ((later, "version"), (backup, "upgrade")):
        said = rig.hushgrid("ledger", "verify", source, check=False)
        text = said.stdout + said.stderr
        rig.expect("D25", words in text and "damage" not in text, f"a later format is not damage: {text}")


@lane("D21", **SMALL | {"real": 0})
def idlers(rig):
    """Each console has 3,000 connections that say nothing, or half a request."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (8192, 8192))
    for node, path in ((rig.C[0], "/api/schedule"), (rig.A[0], "/api/log")):
        with contextlib.ExitStack() as stack:
            for k in range(3000):
                link = stack.enter_context(socket.create_connection((node.ip, HTTP), 10))
                link.sendall(b"GET /healthz HTTP/1.1\r\nHost: x" * (k % 2))
                if k % 300 == 299:
                    status = rig.clients.get(node, path)[0]
                    rig.expect("D21", status == 200, f"idlers lock nobody out: {node.name} {k} {status}")
            time.sleep(rig.period)
    time.sleep(rig.period)


@lane("D8 D27", **SMALL | {"real": 0})
def flood(rig):
    """One home sends the leader rubbish, and another floods a host."""
    for victim, burst in (("coordinator-0", 200), ("host-0", 2000)):
        host = newcomer(rig)
        time.sleep(2)
        with case(rig, f"{host.name} floods {victim}", [host], "kill", "sent", free="D8", away=rig.H[5:]):
            command = [internals.FLOODS, host.dir, host.source.name, rig.B[0].ip, victim, burst]
            flooder = subprocess.Popen([sys.executable, "-c", *map(str, command)])
            words = f"host {host.i} was cut off"
            is_named = comes(lambda words=words: words in str(rig.clients.problems()), 3 * rig.period)
            rig.expect("D27", is_named, f"a flooder is named: {victim} {rig.clients.problems()}")
            time.sleep(rig.period)
            flooder.kill()
        rig.history["faults"][-1]["healed"] = 9e18  # it never starts
