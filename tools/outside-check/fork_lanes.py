"""Lanes that try to fork the ledger: two live leaders on copied stores, old machines, a thief in etcd."""

import base64
import json
import shutil
import time

import faults
import internals
import records
from clients import HTTP, b64
from faults import case, kill, start, strike
from home_lanes import comes
from lanes import SMALL, lane, newest_record, still_in_the_ledger
from misuse_lanes import export
from rig import PORT, Node, now, sh

ON_ETCD = {"auditors": 1, "brokers": 1, "real": 1}
WAITS = "serves another coordinator"


def copy_of(rig, node, name, ip):
    """A second machine, with all that this one's disk holds."""
    source = rig.out / "disks" / f"copy-{name}"
    sh("cp", "-a", "--sparse=always", node.dir, source)
    return Node(rig, name, ip, node.args[:-1], source, node.config.name)


def second_cluster(rig, stray):
    """From now on the members' addresses lead this coordinator to copies of them. Returns the way back."""
    sh("sh", "-ec", "ip link add br1 type bridge; ip link set br1 up")
    faults.freeze(rig.M)
    copies = []
    for member in rig.M:
        copies.append(copy := copy_of(rig, member, f"x{member.name[1:]}", member.ip))
        sh("ip", "link", "set", f"v{copy.name}", "master", "br1")
    for member in rig.M:
        member.wake()
    own = f"ip -n {stray.name}"
    routes = "".join(f"; {own} route add {member.ip}/32 dev eth1 src {stray.ip}" for member in rig.M)
    wiring = f"ip link add name stray type veth peer name eth1 netns {stray.name}; {own} link set eth1 up"
    sh("sh", "-ec", f"{wiring}; ip link set stray master br1 up{routes}")
    start(copies)
    return lambda: (kill(copies), sh("ip", "link", "del", "stray"))


@lane("D10 D11 D14", **ON_ETCD)
def two_stores(rig):
    """One coordinator leads a copy of the ledger's cluster. The term goes to and fro, in mid-commit."""
    stray = next(c for c in rig.C[1:] if c is not rig.leader)
    others = [c for c in rig.C if c is not stray]
    rig.at_gate(2)
    with case(rig, "a coordinator leads a copied store", free="D11"):
        kill([stray])
        remove_the_copy = second_cluster(rig, stray)
        stray.start()
        time.sleep(3 * rig.period)
        rig.expect("D14", stray.said(WAITS), "the second leader waits, and says why")
    parted = faults.begin(rig, "(either store may be behind)", free="D11", lost_ledger=True)
    for kind, nodes, when in (
        ("kill", others, "append"),
        ("pause", [stray], "append"),
        ("cut", others, "opened"),
        ("kill", [stray], "sent"),
        ("pause", others, "append"),
    ):
        with case(rig, f"{kind} {' '.join(n.name for n in nodes)}", nodes, kind, when, 60):
            mend = strike(rig, kind, nodes, peers=rig.A)
            time.sleep(1.3 * rig.period)
            mend()
    with case(rig, "the auditor boots between two leaders", rig.A, "power cut", "sent", 60):
        strike(rig, "power cut", rig.A)()
    acted_on = newest_record(rig)
    with case(rig, "the copy is removed", [stray], "kill"):
        kill([stray])
        remove_the_copy()
        stray.start()
    parted.update(healed=now(), over=now())
    writers = {r["coordinator"] for r in export(rig, rig.C[0].config)}
    rig.expect("D14", {rig.C.index(stray)} < writers, f"both stores' records are in the ledger: {writers}")
    still_in_the_ledger(rig, acted_on, "two stores")


@lane("D10 D14", **SMALL)
def twin(rig):
    """A copy of the only coordinator, with its key and its SQLite ledger, runs beside it.

    Meanwhile they take hosts from each other, so those are excused as if their broker were hit.
    """
    original = rig.C[0]
    rig.at_gate(3)
    original.pause()
    copy = copy_of(rig, original, "c1", "10.99.0.11")
    original.wake()
    with case(rig, "a copy of the coordinator runs beside it", rig.B, lost_ledger=True):
        began = now()
        copy.start()
        time.sleep(5 * rig.period)
        rig.note("beside the copy:", rig.trace(began))
        kill([copy])
    still_in_the_ledger(rig, newest_record(rig), "a twin")


@lane("D10 D14", **SMALL)
def moved_back(rig):
    """The coordinator and the auditor run elsewhere for a while, and then on machines that never booted."""
    moved, note = [*rig.C, *rig.A], rig.out / "note"
    rig.at_gate(4)
    for node in moved:
        faults.snapshot(node)
    sh("cp", "-a", rig.A[0].memory, note)
    time.sleep(2 * rig.period)
    acted_on = newest_record(rig)
    with case(rig, "both move back", moved, "rollback"):
        mend = strike(rig, "rollback", moved)
        shutil.rmtree(rig.A[0].memory)
        sh("cp", "-a", note, rig.A[0].memory)
        mend()
    still_in_the_ledger(rig, acted_on, "the auditor remembered only its old log")


@lane("D10 D14", **ON_ETCD)
def etcd_thief(rig):
    """A writer in etcd takes the newest records back out, and then deletes everything.

    The members take that for damage, so the operator moves their disks aside, as the runbook says.
    """

    def call(path, body):
        return rig.clients.call(rig.clients.dial(rig.M[0], 5), path, body)

    def deletion(first, end):
        return {"request_delete_range": {"key": b64(first), "range_end": b64(end)}}

    for when in ("sent", "opened"):
        n = newest_record(rig)["interval"]
        head = call("kv/range", {"key": b64(internals.HEAD)})["kvs"][0]
        time.sleep(2 * rig.period)
        put_back = [
            deletion(internals.record_key(n + 1), internals.RECORDS_END),
            {"request_put": {"key": head["key"], "value": head["value"]}},
        ]
        for what, steps in (("the newest records", put_back), ("all", [deletion(*internals.EVERYTHING)])):
            acted_on = newest_record(rig)
            with case(rig, f"a thief deletes {what}", when=when, limit_s=60, lost_ledger=True):
                call("kv/txn", {"success": steps})
                time.sleep(2 * rig.period)
                strike(rig, "wipe", rig.M)()
            still_in_the_ledger(rig, acted_on, f"a thief deleted {what}")


def made_up_history(rig, true, count):
    """A file of stale records of version 3, which name no signer."""
    blank = "price price_lo price_hi fill total_lo_kw total_hi_kw bound_kw consensus countersignature"
    fields = records.FIELDS.split()
    record = {name: true[name] for name in fields[: fields.index(records.LAST_FIELD[3])]}
    record |= dict.fromkeys([*blank.split(), "hash"]) | {"ratio_terms": [], "left_out": [], "not_acted": []}
    record |= {"version": 3, "status": "stale", "reason": "deadline"}
    with (path := rig.out / "made-up.jsonl").open("w") as file:
        for n in range(count):
            record |= {"interval": n, "gate_closed_at": rig.gate(n), "prev_hash": record["hash"]}
            record["hash"] = records.record_hash(record)
            print(json.dumps(record), file=file)
    return path


@lane("D10 D14", **SMALL)
def forged_history(rig):
    """The ledger is replaced by a longer one of an earlier release, and the auditor loses its log.

    A console shows whatever its store holds, so it is on another port meanwhile, and is not judged.
    """
    leader = rig.C[0]
    rig.at_gate(3)
    acted_on = newest_record(rig)
    true = export(rig, leader.config)[-1]
    with case(rig, "a made-up history", [leader, *rig.A], "wipe", limit_s=60):
        restart = strike(rig, "wipe", [leader, *rig.A])
        count = rig.interval() + 3
        rig.hushgrid("ledger", "restore", made_up_history(rig, true, count), "--into", leader.config)
        true_config = leader.config.read_text()
        leader.config.write_text(true_config.replace(f":{HTTP}", ":1"))
        rig.until(rig.gate(count - 1))
        restart()
        time.sleep(4 * rig.period)
        rig.expect("D14", len(export(rig, leader.config)) == count, "no record follows a made-up history")
        rig.expect("D14", leader.said("may be forged"), "the leader waits, and says why")
        restart = strike(rig, "wipe", [leader, *rig.A])
        rig.A[0].reboot()  # as the runbook says
        leader.config.write_text(true_config)
        restart()
    still_in_the_ledger(rig, acted_on, "a made-up history")


@lane("D10 D14", **SMALL | {"auditors": 3, "real": 0})
def unseen_record(rig):
    """One replica signs while the others sleep, and their log is put back. A thief then asks another."""
    leader, signer, sleepers = rig.C[0], rig.A[0], rig.A[1:]

    def call(path, body):
        return rig.clients.call(rig.clients.dial(rig.E[0], 5), path, body)

    def the_log():
        keys = dict(zip(("key", "range_end"), map(b64, internals.AUDIT_LOG), strict=True))
        return {each["key"]: each["value"] for each in call("kv/range", keys)["kvs"]}

    def by_writes(copy):
        steps = [{"request_delete_range": {"key": key}} for key in the_log().keys() - copy.keys()]
        steps += [{"request_put": {"key": key, "value": value}} for key, value in copy.items()]
        call("kv/txn", {"success": steps})

    def by_disks(_):
        strike(rig, "rollback", rig.E)()
        since = now()
        assert comes(lambda: all(member.serving_at > since for member in rig.E), 60), "the log is not back"

    for put_back in (by_writes, by_disks):
        newest_record(rig)
        with case(rig, f"the log goes back {put_back.__name__}", [leader, *rig.A, *rig.E], lost_log=True):
            wake, copy = strike(rig, "pause", sleepers), the_log()
            for member in rig.E:
                faults.snapshot(member)
            assert rig.wait_for("sent"), "no record was signed"
            time.sleep(1.5)
            restart, acted_on = strike(rig, "kill", [leader, signer]), export(rig, leader.config)[-1]
            put_back(copy)
            wake()
            term = internals.term_in(base64.b64decode(copy[b64(internals.AUDIT_HEAD)]))
            thief = internals.thief(rig.repo / ".venv/bin/python")
            answers = {*sh(*thief, leader.config, sleepers[0].ip, PORT, term, timeout=90).stdout.split()}
            rig.note("the thief was told:", *answers)
            assert answers & {"signed", "not_leading"}, "the thief's request was never judged"
            rig.expect("D14", "signed" not in answers, f"no second record is signed: {put_back.__name__}")
            restart()
        still_in_the_ledger(rig, acted_on, "a record that two replicas did not see")
