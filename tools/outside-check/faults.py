"""Ways to hurt a node, and the note that tells the checker who was hurt."""

import contextlib
import os
import shutil
import signal
import time

from rig import now, sh


def begin(rig, name, nodes=(), kind="", free=None, **more):
    """`free`: the promise by which this costs no interval.

    Hosts among `nodes` are excused from taking part, as are those behind a broker.
    """
    hosts = [n.i for n in nodes if n.role == "h"]
    behind = [h.i for h in rig.H if h.broker in nodes or rig.leader.broker in nodes]
    if any(k in nodes or {*rig.B[2:]} & {*nodes} for k in rig.K):  # it, or the brokers of its cells
        behind += [h.i for h in rig.H if not h.gens]
    fault = {
        "name": name,
        "start": now(),
        "healed": 9e18,
        "over": 9e18,
        "free": free,
        "recovered": True,
        "awaited": False,
        "nodes": [n.name for n in nodes],
        "hit": [] if kind == "clock" else hosts,
        "behind": behind,
        "spoiled": (),
        "nodes_down": hosts * (kind not in ("cut", "one-way cut", "loss", "clock")),
        "stalled": hosts * (kind == "pause"),
        "tainted": hosts * (kind in ("wipe", "rollback", "damage", "full")),
        "nodes_lost_power": hosts * (kind == "power cut"),
        "may_exit": [n.name for n in nodes] * (kind == "full"),
        "lost_log": kind in ("wipe", "rollback", "full") and bool({*nodes} & {*(rig.E or rig.A)}),
        "lost_ledger": kind in ("wipe", "rollback")
        and 2 * len(set(nodes) & set(rig.M or rig.C)) > len(rig.M),
    }
    rig.history["faults"].append(fault)
    fault.update(more)
    return fault


def recover(rig, faults, limit_s=45, away=()):
    """Once all are mended, the market must come back by itself."""
    healed = now()
    recovered = rig.settle(healed, limit_s, away)
    for fault in faults:
        fault.update(healed=min(fault["healed"], healed), over=now(), recovered=recovered)
    faults[-1]["awaited"] = True
    outcome = f"back after {now() - healed:.1f} s" if recovered else f"NOT BACK: {rig.clients.problems()}"
    rig.note(f"{outcome} | {rig.trace(faults[0]['start'])}")
    return recovered


@contextlib.contextmanager
def case(rig, name, nodes=(), kind="", when="now", limit_s=45, away=(), **more):
    """The block does the harm and mends it."""
    if not rig.wait_for(when):
        raise RuntimeError(f"the moment '{when}' never came: see internals.py")
    fault = begin(rig, name, nodes, kind, **more)
    yield fault
    rig.note(name, f"@{when}")
    recover(rig, [fault], limit_s, away)


def freeze(nodes):
    """All within a millisecond or so, coordinators first."""
    for node in sorted(nodes, key=lambda n: n.role != "c"):
        with contextlib.suppress(ProcessLookupError, AttributeError):
            os.killpg(node.process.pid, signal.SIGSTOP)
    for node in nodes:
        node.pause()


def kill(nodes):
    freeze(nodes)
    for node in nodes:
        node.kill()


def start(nodes):
    for node in nodes:
        node.start()


def wipe(node):
    time.sleep(0.2)
    shutil.rmtree(node.data, ignore_errors=True)
    node.disks_lost += 1
    if node.disks_lost % 2:  # A disk may be swapped with the machine off, or on.
        node.reboot()


def snapshot(node):
    node.pause()
    node.snapshot = node.rig.out / "disks" / f"snapshot-{node.name}"
    shutil.rmtree(node.snapshot, ignore_errors=True)
    sh("cp", "-a", "--sparse=always", node.data, node.snapshot)
    node.wake()


def roll_back(node):
    wipe(node)
    sh("cp", "-a", "--sparse=always", node.snapshot, node.data)


def flip(path, at, bit=4):
    with path.open("r+b") as file:
        file.seek(at)
        byte = file.read(1)[0]
        file.seek(at)
        file.write(bytes([byte ^ 1 << bit]))


def strike(rig, kind, nodes, size=None, peers=None):
    """Returns a function that mends it.

    `size` is seconds of clock or fsync, or the percent of packets lost.
    """
    undo = []
    if kind in ("cut", "one-way cut", "loss"):
        ends = (nodes, peers or rig.everyone)[:: -1 if size == "inward" else 1]
        undo = [rig.net.drop(*ends, both=kind != "one-way cut", percent=size if kind == "loss" else 100)]
    elif kind == "pause":
        freeze(nodes)
        undo = [n.wake for n in nodes]
    elif kind == "clock":
        undo = [lambda n=n: n.clock(0) for n in nodes if not n.clock(size)]
    elif kind == "slow disk":
        undo = [lambda n=n: n.fsync_takes(0) for n in nodes if not n.fsync_takes(size)]
    elif kind == "full":
        undo = [n.disk.free for n in nodes if not n.disk.fill()]
    elif kind == "sigterm":
        undo = [n.start for n in nodes if not n.terminate()]
    elif kind == "power cut":  # No peer is told, and all that was not synced is lost.
        freeze(nodes)
        undo = [rig.net.drop(nodes, rig.everyone)]
        kill(nodes)
        for node in nodes:
            node.reboot()
        disks = [n.disk for n in nodes if n.disk]
        undo += [disk.mount for disk in disks if not disk.lose_power()] + [n.start for n in nodes]
    else:
        kill(nodes)
        for node in nodes:
            {"kill": id, "wipe": wipe, "rollback": roll_back}[kind](node)
            if node.disk and kind != "kill":
                node.disk.sync()
        undo = [n.start for n in nodes]
    return lambda: [step() for step in undo]


def pick(rig, role, draw):
    """The nodes that have a role just now."""
    followers = [c for c in rig.C if c is not rig.leader] or rig.C
    site = draw.randrange(3)
    some = {
        "leader": [rig.leader],
        "coordinators": rig.C,
        "concentrators": rig.K,
        "members": rig.M,
        "auditors": rig.A,
        "audit members": rig.E,
        "brokers": rig.B,
        "leader's broker": [b for b in rig.B if b is rig.leader.broker],
        "hosts": rig.H,
        "everything": rig.everyone,
        "site": [n for n in rig.everyone if int(n.name[1:]) % 3 == site],
        "operator": rig.C + rig.K + rig.M + rig.B,
        "board": rig.A + rig.E,
    }
    one = {
        "follower": followers,
        "member": rig.M,
        "auditor": rig.A,
        "audit member": rig.E,
        "broker": rig.B,
        "concentrator": rig.K,
        "host": rig.H,
        "generator": [h for h in rig.H if h.gens],
        "home": [h for h in rig.H if h.real],
        "homes' host": [h for h in rig.H if not h.gens and not h.real],
    }
    if role in ("raft leader", "audit raft leader"):
        members = rig.M if role == "raft leader" else rig.E
        return [rig.clients.raft_leader(members)] if members else []
    if role.startswith("two "):
        return draw.sample(some[role[4:]], min(2, len(some[role[4:]])))
    return list(some[role]) if role in some else draw.sample(one[role], min(1, len(one[role])))


def blow(rig, kind, roles, when, hold_s, size=None, peers=None, **more):
    """One fault by itself. `roles` are joined by '+'."""
    nodes = list(dict.fromkeys(n for role in roles.split("+") for n in pick(rig, role, rig.random)))
    with case(
        rig,
        f"{kind} {roles} ({' '.join(n.name for n in nodes[:6])}) for {hold_s} s",
        nodes,
        kind,
        when,
        **more,
    ):
        mend = strike(rig, kind, nodes, size, peers)
        time.sleep(hold_s)
        mend()
