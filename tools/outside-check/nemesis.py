"""Seeded storms of overlapping faults on every role, each followed by a calm.

A seed fixes the blows, not how processes interleave.
"""

import os
import random
import time
from typing import NamedTuple

import faults
from rig import now

ROLES = (
    ["leader"] * 5
    + ["raft leader", "host", "generator", "home"] * 2
    + [
        "follower",
        "coordinators",
        "member",
        "two members",
        "members",
        "auditor",
        "auditors",
        "audit raft leader",
        "audit member",
        "two audit members",
        "broker",
        "leader's broker",
        "brokers",
        "two hosts",
        "site",
        "site",
        "operator",
        "board",
        "everything",
    ]
)
PEERS = ["everything", "everything", "members", "auditors", "brokers", "hosts", "audit members", "site"]
MOMENTS = ["append"] * 3 + [
    "sent",
    "sent",
    "opened",
    "opened",
    "leading",
    "clearing",
    "clearing",
    "before",
    "now",
    "now",
]
KINDS = [
    "kill",
    "kill",
    "pause",
    "pause",
    "power cut",
    "power cut",
    "sigterm",
    "cut",
    "cut",
    "one-way cut",
    "loss",
    "loss",
    "wipe",
    "rollback",
    "slow disk",
]
CLOCK_STEPS = [-86400, -3600, -45, -15, 15, 45, 3600, 86400]


class Deck(NamedTuple):
    kinds: list = KINDS
    roles: list = ROLES
    moments: list = MOMENTS
    holds_s: tuple = (0, 1, 4, 6, 9, 14, 22)
    spread: float = 1.0
    """Of a period: how long a blow may wait for its turn, and then for its moment."""
    peers: list = PEERS


EVERYTHING = Deck()
IN_CELLS = Deck(
    roles=ROLES + ["concentrator"] * 6 + ["concentrators"] * 2,
    peers=[*PEERS, "concentrators", "coordinators"],
)
AT_THE_COMMIT = Deck(
    ["kill", "pause", "pause", "pause", "power cut", "power cut", "cut", "one-way cut", "rollback"],
    ["leader"] * 5
    + ["raft leader"] * 3
    + ["member", "two members", "members", "coordinators", "auditor", "host"],
    ["append"] * 5 + ["opened", "sent", "leading", "leading"],
    (0, 0, 1, 3, 4, 6),
)
BRIEF = Deck(
    ["kill", "kill", "pause", "pause", "power cut", "sigterm", "cut", "one-way cut", "loss"],
    moments=["clearing"] * 3 + ["opened"] * 3 + ["append", "now", "leading"],
    holds_s=(0, 0, 1, 2, 4),
    spread=0.05,
)


def change(rig, kind, draw):
    """An operator's change, which at first reaches only some coordinators.

    Returns the node that gets a new key, if any.
    """
    host = draw.choice([h for h in rig.H if len(h.homes) > 1])
    node = draw.choice([rig.leader, draw.choice(rig.C), host]) if kind == "new key" else None
    if node and not node.busy.acquire(blocking=False):
        return []

    def push(coordinators):
        with rig.authority_lock:
            for c in coordinators:
                if c is node or c.busy.acquire(blocking=False):  # one with no power gets it after the storm
                    c.copy("directory.signed", source=rig.grid)
                    c is node or c.busy.release()

    with rig.authority_lock:
        home = next(a for a in host.homes if a not in rig.history["retired"])
        if kind == "retire":
            rig.authority("retire", home)
            rig.history["retired"][home] = now()
        elif kind == "new directory":
            rig.authority("rate", home, "--rating-kw", draw.randrange(50, 100))
        else:
            rig.authority("renew", node.source.name, "--new-key")
    push(rig.C if node else [draw.choice(rig.C)])
    if node:
        time.sleep(1.5)
        node.copy_keys()
        time.sleep(1.5)
        rig.authority("revoke", node.source.name, "--superseded")
        push(rig.C)
        node.busy.release()
    return [node] if node else []


def allowed(rig, kind, nodes, lost):
    """Only what the documents say that the market outlives.

    `lost`: roles that have lost a disk in this storm.
    """
    if kind in (
        "clock",
        "slow disk",
    ):  # The shim can't reach etcd or NATS. Most clocks being wrong is admitted to stop the market.
        return [n for n in nodes if n.role in "ckah"][:2]
    if kind == "full":
        return [n for n in nodes if n.disk]
    if kind in ("wipe", "rollback"):  # One member of each etcd, and never the only copy of the ledger.
        kept = []
        for node in nodes:
            if node.role != "b" and node.role not in lost and (rig.M or node.role != "c"):
                kept.append(node)
                lost |= {node.role} & set("me")
        return kept
    return nodes


def one_blow(rig, draw, deck, lost, dealt):
    kind, role, peers, moment = (
        draw.choice(deck.kinds),
        draw.choice(deck.roles),
        draw.choice(deck.peers),
        draw.choice(deck.moments),
    )
    size = {
        "clock": draw.choice(CLOCK_STEPS),
        "loss": draw.choice([2, 10, 30]),
        "slow disk": draw.choice([0.2, 0.6, 1.5]),
        "one-way cut": draw.choice(["inward", "outward"]),
    }.get(kind)
    hold_s = draw.choice(deck.holds_s) + draw.random()
    time.sleep(
        (draw.choice([0, 0, 0, int(deck.spread)]) + (moment == "now") * (0.15 + draw.random()))
        * deck.spread
        * rig.period
    )
    nodes, peer_nodes = faults.pick(rig, role, draw), faults.pick(rig, peers, draw)
    aimed = rig.wait_for(moment, max(4, 1.5 * deck.spread * rig.period))
    time.sleep(
        draw.choice([0, 0, 0.002, 0.005]) if moment != "clearing" else draw.random() * rig.clearing_s()
    )
    if kind in ("new directory", "retire", "new key"):
        dealt.append(fault := faults.begin(rig, kind))
        changed = change(rig, kind, draw)
        fault.update(healed=now(), hit=[n.i for n in changed if n.role == "h"])
        begun = (fault["start"] - rig.t0) / rig.period
        return rig.note(f"  {kind} {' '.join(n.name for n in changed)} @{moment}, begun at {begun:.3f}")
    nodes = allowed(rig, kind, [rig.leader] if role == "leader" else nodes, lost)
    network = kind in ("cut", "one-way cut", "loss")
    own = (
        []
        if network or kind in ("clock", "slow disk")
        else [n for n in nodes if n.busy.acquire(blocking=False)]
    )
    nodes = nodes if network or kind in ("clock", "slow disk") else own
    if not nodes or (network and not peer_nodes):
        return
    whom = ",".join(n.name for n in nodes) if len(nodes) < 9 else role
    name = f"{kind}{f' {size}' * bool(size)} {whom}{f' / {peers}' * network} {hold_s:.0f}s"
    fault = faults.begin(rig, name, nodes, kind)
    if (
        network
        and {n.role for n in nodes} & set("ckbh")
        and {n.role for n in peer_nodes} & set("ckbh")
        and {n.role for n in nodes} != {"h"}
    ):
        fault["behind"] = [h.i for h in rig.H]  # which hosts such a cut strands is for the scripted lanes
    dealt.append(fault)
    mend = faults.strike(rig, kind, nodes, size, peer_nodes)
    struck = (fault["start"] - rig.t0) / rig.period
    rig.note(f"  {name} @{moment}{' (missed)' * (not aimed)}, struck at {struck:.3f}")
    time.sleep(hold_s)
    mend()
    fault["healed"] = now()
    for node in own:
        node.busy.release()


def storms(rig, deck):
    ends_at = now() + float(os.environ.get("STORM_S", 540))
    while now() < ends_at:
        rig.at_gate(0.5 * rig.period)
        for node in rig.everyone:
            is_first = not hasattr(node, "snapshot")
            is_due = rig.random.random() < 0.3 or is_first
            only_log = node.role == "a" and not rig.E  # ledger.md: never put back a recent one
            if is_due and node.role != "b" and (is_first or not only_log):
                faults.snapshot(node)
        rig.at_gate(0.85 * rig.period)
        lost, dealt = set(), []
        blows = [
            rig.spawn(one_blow, rig, random.Random(rig.random.random()), deck, lost, dealt)
            for _ in range(rig.random.randint(4, 8))
        ]
        for thread in blows:
            thread.join()
        if "retire" in deck.kinds:
            rig.push()
        if dealt and not faults.recover(rig, dealt, 60):
            return


def brief_storms(rig):
    """One in every interval, over long before the deadline.

    Restarts "can cost time", so the interval must still clear.
    """
    ends_at = now() + float(os.environ.get("STORM_S", 540))
    while now() < ends_at:
        rig.at_gate(-0.15)
        n, dealt = rig.interval() + 1, []
        blows = [
            rig.spawn(one_blow, rig, random.Random(rig.random.random()), BRIEF, set(), dealt)
            for _ in range(rig.random.randint(2, 4))
        ]
        for thread in blows:
            thread.join()
        spare_s = rig.gate(n) + rig.deadline - now()
        rig.until(rig.gate(n + 1) - 0.5)
        for fault in dealt:
            fault["over"] = now()
        record = rig.clients.records.get(n, {"reason": "no record"})
        rig.note(f"{spare_s:.0f} s to spare | {rig.trace(rig.gate(n))}")
        across_the_gate = any(
            f["nodes_down"] and f["start"] < rig.gate(n) + 0.1 for f in dealt
        )  # such hosts have no bids
        if spare_s > 15 and not across_the_gate:
            rig.expect(
                "D9",
                not record["reason"],
                f"brief faults cost time, and not the interval: {n} is {record['reason']}",
            )
