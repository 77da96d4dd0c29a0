"""Lanes with the default rules, on fleets that are large enough for the rules that begin at a size."""

import time

import faults
import nemesis
from faults import blow, case, strike
from lanes import CELLS, lane, storm_lane
from lie_lanes import problems

BY_DEFAULT = {"min_homes": 3000, "real": 0}
PLANTS = ((0, 1),) * 3
KINDS = "battery car heat_pump water_heater solar meter follows_the_outlook"

storm_lane(
    "storm_default_rules",
    nemesis.IN_CELLS,
    **CELLS
    | BY_DEFAULT
    | {"fleet": ((320, 0),) * 14 + PLANTS, "cell_hosts": 4, "levels": (0.6, 1, 1.5), "standing": ()}
    | {"period": 15, "deadline": 12, "lead_in": 45},
)


def with_one_gates_bids(rig):
    """The driver could not seal five intervals of so large a fleet in one period."""
    for host in rig.H:
        host.feed = rig.history["hosts"][host.i]["feed"] = "next"


def record_of(rig, n):
    """Waits until interval `n` has a record, or its deadline has long passed."""
    while n not in rig.clients.records and time.time() < rig.gate(n) + rig.deadline + 10:
        time.sleep(0.1)
    return rig.clients.records[n]


@lane("D10 D11 D51", fleet=((2600, 0),) * 10 + PLANTS, period=20, deadline=62, lead_in=45, **BY_DEFAULT)
def whole_grid(rig):
    """26,000 homes on large hosts sum every price in one pass, while prices jump and servers fail."""
    for n in range(first := rig.interval() + 1, first + 3):
        passes = record_of(rig, n)["passes"]
        rig.expect("D51", passes == 1, f"a jump takes no second pass: {passes} in {n}")
    for kind, role, when in (
        ("kill", "leader", "clearing"),
        ("pause", "leader", "opened"),
        ("kill", "leader", "append"),
        ("kill", "leader+auditor+raft leader", "opened"),
        ("pause", "two auditors", "clearing"),
        ("kill", "leader's broker", "clearing"),
    ):
        blow(rig, kind, role, when, 10, free="D11", behind=[], changes_nothing=True, limit_s=70)
    blow(rig, "kill", "leader+homes' host", "opened", 1, limit_s=70)


@lane(
    "D10 D52",
    fleet=((10_000, 0),) * 20 + PLANTS,
    auditors=1,
    brokers=1,
    levels=(0.9, 1, 1.1),
    period=40,
    deadline=36,
    lead_in=90,
    prepare=with_one_gates_bids,
    **BY_DEFAULT,
)
def low_share(rig):
    """Ever more of 200,000 homes lose their carrier, before and after the board has counted each kind."""
    hosts, low = rig.random.sample(rig.H[:20], 20), []

    def next_gate(gone, is_fresh, why):
        record = record_of(rig, rig.interval() + 1)
        rig.note(f"{gone} of 20 hosts are away, {why}:", record["reason"] or record["homes"], problems(rig))
        wanted = 10_000 * (20 - gone) if is_fresh else None
        got = record["homes"] if record["status"] == "fresh" else None
        rig.expect("D52", got == wanted, f"{why}: {got} homes in {record['interval']}, {record['reason']}")
        low.extend([record["interval"]] * (is_fresh and gone > 5))

    def restart_in_the_clearing(nodes):
        rig.wait_for("opened")
        strike(rig, "kill", nodes)()

    with case(rig, "a carrier's outage", hosts[:12], "cut", "sent", 130):
        time.sleep(8)
        mends = [strike(rig, "cut", hosts[:8])]
        next_gate(8, False, "with no count the share stays")
        rig.history["low_share_from"] = rig.interval() + 1
        rig.authority("rules", "--homes-with", *(f"{kind}=1" for kind in KINDS.split()))
        rig.push()
        record_of(rig, rig.interval() + 1)  # the directory may come after this gate
        low.extend(n for n in [rig.interval()] if rig.clients.records[n]["status"] == "fresh")
        next_gate(8, True, "the share falls by itself")
        for nodes in ([rig.leader], rig.A):
            fault = faults.begin(rig, f"kill {nodes[0].name}", nodes, "kill")
            rig.spawn(restart_in_the_clearing, nodes)
            next_gate(8, True, "it outlasts a server")
            fault.update(healed=time.time(), over=time.time())
        time.sleep(8)
        mends.append(strike(rig, "cut", hosts[8:11]))
        next_gate(11, True, "0.45 will do")
        time.sleep(8)
        mends.append(strike(rig, "cut", hosts[11:12]))
        next_gate(12, False, "0.4 will not")
        said = problems(rig).get("low_share", "")
        rig.expect("D52", f" {72 - len(low)} are left" in said, f"each interval counts once: {low}, {said}")
        for mend in mends:
            mend()


@lane("D10 D53", disks=True, period=15, deadline=12)
def blackout_of_a_site(rig):
    """Every server loses power, and each site in turn stays dark. An override lets both etcds go on."""
    servers = [node for node in rig.everyone if node.role != "h"]
    for site, when in zip(rig.random.sample(range(3), 3), ("append", "opened", "sent"), strict=True):
        lost = [node for node in servers if int(node.name[1:]) % 3 == site]
        with case(rig, f"a blackout, after which site {site} stays dark", servers, "power cut", when, 90):
            faults.freeze(servers)
            mend = strike(rig, "power cut", lost)
            strike(rig, "power cut", [node for node in servers if node not in lost])()
            for node in servers:
                if node.role in "me" and int(node.name[1:]) == (site + 1) % 3:
                    rig.hushgrid("ledger", "override", node.config, "--without-member", site)
            first = rig.interval() + 4
            rig.until(rig.gate(first) + rig.deadline)
            status = rig.clients.records.get(first, {}).get("status")
            rig.expect("D53", status == "fresh", f"two sites go on: {first} is {status}")
            mend()
