"""Lanes in which members, a concentrator and the operator lie. Each lie lasts for one interval.

The solver judges every record, as in any lane. A lie that did not strike makes the lane an ERROR.
"""

import json
import re
import time

import internals
from faults import case, kill, start
from lanes import DEFAULTS, lane
from rig import now

STREET = DEFAULTS | {
    "fleet": ((24, 1),) * 5 + ((0, 1),) + ((1, 0),) * 8,
    "real": 0,
    "levels": (0.6, 1),
    "min_homes": 60,
    "period": 14,
    "deadline": 12,
}


def corrupt(rig, nodes):
    rig.history["altered_host"] |= any(node.role == "h" for node in nodes)
    with case(rig, "(nodes are altered, but tell no lie yet)", nodes, "kill", "sent"):
        kill(nodes)
        for node in nodes:
            node.cmd = internals.lying(rig.repo / ".venv/bin/python", orders(node))
        start(nodes)


def orders(node):
    return node.rig.out / "feeds" / f"{node.name}.lie"


def problems(rig):
    health = json.loads(rig.clients.ask(rig.leader, "/api/health") or '{"problems": []}')
    return {each["code"]: each["message"] for each in health["problems"]}


def tell(rig, lies, free=None):
    """`lies` are by node. Returns that interval's record, and the console's problems just after it."""
    name = ", ".join(sorted({*lies.values()}))
    with case(rig, f"lie: {name}", [*lies], when="before", free=free):
        since, interval = now(), round((now() - rig.t0) / rig.period)
        if any(node.role != "h" for node in lies):
            rig.history.setdefault("server_lied_at", since)
        for node, lie in lies.items():
            orders(node).write_text(lie)
        while interval not in rig.clients.records and now() < rig.gate(interval + 1) - 1:
            time.sleep(0.1)
        for node in lies:
            orders(node).unlink()
        time.sleep(1)
        said = problems(rig)
    for lie in {*lies.values()}:
        if not any(node.said(internals.LIE_STRUCK + lie, since) for node in lies):
            rig.spawn(fail, f"the lie {lie} never struck")
    rig.note(" ", rig.clients.records[interval]["reason"], said)
    return rig.clients.records[interval], said


def fail(why):
    raise RuntimeError(why)


def members_lie(rig, lies, must_go=()):
    """The interval must be fresh, without the agents `must_go`, and with every honest one."""
    record, said = tell(rig, lies, free="D8")
    about = f"{sorted({*lies.values()})}: left out {record['left_out']}"
    theirs = {agent for host in lies for agent in host.homes + host.gens}
    named = {int(host) for host in re.findall(r"Host (\d+)", said.get("hosts_misbehaving", ""))}
    rig.expect("D38", record["status"] == "fresh", f"a member's lie costs no interval, {about}")
    rig.expect("D38", {*must_go} <= {*record["left_out"]}, f"a liar is left out, {about}")
    rig.expect("D38", named or not must_go, f"a liar is named, {about}")
    rig.expect("D39", {*record["left_out"]} <= theirs, f"no honest agent is left out, {about}")
    rig.expect("D39", named <= {host.i for host in lies}, f"no honest host is named, {about}: {named}")
    return record


@lane("D38 D39", **STREET)
def lying_members(rig):
    large, plant, homes = rig.H[0], rig.H[5], rig.H[6:]
    corrupt(rig, [large, plant, *homes])
    for lie in ("beyond_its_rating", "false_row", "false_edge", "false_sum", "last_proof"):
        home = rig.random.choice(homes)
        members_lie(rig, {home: lie}, home.homes)
    for lie in ("beyond_its_rating", "false_row"):
        members_lie(rig, {plant: lie}, plant.gens)
    members_lie(rig, {large: "false_down"}, large.homes)


@lane("D38 D39", **STREET)
def colluders(rig):
    homes = rig.H[6:]
    corrupt(rig, rig.H)
    ring = rig.random.sample(homes, 4)
    lies = dict(zip(ring, ("false_edge", "false_edge", "false_row", "beyond_its_rating"), strict=True))
    members_lie(rig, lies, [home.homes[0] for home in ring])
    members_lie(rig, dict.fromkeys(ring, "rubbish"))
    record = members_lie(rig, dict.fromkeys(ring, "repeats"))
    rig.expect("B12", not record["left_out"], "a repeated message changes nothing")
    for dead in ring[:3]:
        record = members_lie(rig, dict.fromkeys(rig.H, "lists_everyone") | {dead: "silent"})
        rig.expect("D39", record["left_out"] == dead.homes, f"no relay is framed: {record['left_out']}")
    members_lie(rig, {rig.H[0]: "false_key"} | dict.fromkeys(ring[:3], "silent"))


@lane("D40", **STREET | {"brokers": 2, "cell_hosts": 6})
def lying_concentrator(rig):
    liar = rig.K[0]
    for lie in ("cell_total", "cell_total_and_inputs"):
        corrupt(rig, rig.K + rig.C)  # a new leader gives the liar a cell again
        record, said = tell(rig, {liar: lie}, free="D40")
        is_whole = record["status"] == "fresh" and not record["left_out"]
        rig.expect("D40", is_whole, f"{lie} costs nobody a place: {record['left_out']}")
        is_named = f"concentrator {liar.name[1:]}" in said.get("false_total", "")
        rig.expect("D40", is_named and "hosts_misbehaving" not in said, f"it alone is named: {said}")


def operator_lies(rig, cases):
    corrupt(rig, [*rig.C, rig.H[-1]])
    for lie, homes_lie in cases:
        record, _ = tell(rig, {rig.C[0]: lie} | ({rig.H[-1]: homes_lie} if homes_lie else {}))
        rig.expect("B15", record["status"] == "stale", f"the auditor refuses {lie}, with {homes_lie}")
        if lie == "total":
            rig.expect("B15", record["reason"] == "auditor_refused", f"it says so: {record['reason']}")


@lane("B15", **STREET)
def forged(rig):
    """The leader changes what an honest pass has given it."""
    time.sleep(2 * rig.period)
    checks = json.loads(rig.clients.ask(rig.leader, "/api/health"))["coordinator"]["device_checks"]
    is_agreed = checks["agreeing"] == sum(map(sum, STREET["fleet"])) and not checks["unknown"]
    rig.expect("B15", is_agreed, f"each device works out a true price: {checks}")
    operator_lies(rig, [(lie, None) for lie in ("total", "total_and_inputs", "lines", "price")])


@lane("B15", **STREET)
def unproved(rig):
    """The leader, with a home's help, asks for what has no proofs of this pass."""
    alone = [(lie, None) for lie in ("last_passes_proofs", "another_plans_proofs", "old_directory")]
    helped = [("checks_nothing", "false_row"), ("checks_nothing", "beyond_its_rating")]
    operator_lies(rig, [*helped, ("set_without_proofs", "silent"), *alone])
