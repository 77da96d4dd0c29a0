"""Lanes with the faults behind bugs that are still open. They end as BROKEN until those are fixed."""

import time

import faults
from equipment import FullHouse, Plant
from faults import case, strike
from lanes import DEFAULTS, SMALL, lane, newest_record, still_in_the_ledger
from market import bids, power
from misuse_lanes import export
from rig import now, sh

NO_HOME = SMALL | {"real": 0}


@lane("B8 B10", **NO_HOME | {"fleet": ((1000, 1),) * 3 + ((1, 0),) * 4, "levels": (1,)})
def alternate(rig):
    """P13. Nobody's bids change, and the operator cuts off one home at a time. It reads only the ledger."""
    hosts = rig.history["hosts"]
    for host in hosts.values():
        host["steady_from"] = rig.interval() + 3
    time.sleep(3 * rig.period)
    for host in rig.H[3:]:
        n = newest_record(rig)["interval"]
        with case(rig, f"{host.name} is cut off", [host], "cut"):
            mend = strike(rig, "cut", [host], peers=rig.B)
            rig.until(rig.gate(n + 1) + 0.85 * rig.period)
            mend()
        whole, less = export(rig, rig.C[0].config)[n : n + 2]
        if less["left_out"] != host.homes or whole["left_out"] or less["price_lo"] != whole["price_lo"]:
            continue
        read_kw = whole["total_lo_kw"] - less["total_lo_kw"]
        true_kw = power(bids(rig.seed, host.i, hosts[host.i], rig.interval()), whole["price_lo"], True).sum()
        for promise in ("B8", "B10"):
            is_hidden = abs(read_kw - true_kw) > 0.5 * abs(true_kw)
            rig.expect(promise, is_hidden, f"a home is not read: {read_kw:.3f} kW for {true_kw:.3f}")


@lane("D9", disks=True, **NO_HOME | {"period": 25, "deadline": 24})
def lone_auditor(rig):
    """N70. The only auditor is killed in mid-clearing, and then loses power. It is back at once."""
    for kind in ("kill", "power cut"):
        rig.at_gate(-0.5)
        hold_up = faults.begin(rig, "(a host holds the pass up)", rig.H[:1], "pause", free="D9")
        wake = strike(rig, "pause", rig.H[:1])
        rig.at_gate(0.3)
        with case(rig, f"{kind} the only auditor", rig.A, kind, free="D9", limit_s=70):
            mend = strike(rig, kind, rig.A)
            wake()
            hold_up.update(healed=now(), over=now())
            mend()


@lane("B13", **NO_HOME | {"fleet": ((50, 1),) * 4 + ((50, 0), (0, 1))})
def stalled(rig):
    """N45. A host of 50 freezes just after each gate. protocol.md allowed 0.5 s from the second time."""

    def taken_s():
        record = rig.clients.records[rig.interval()]
        return record["committed_at"] - record["gate_closed_at"]

    host = rig.H[4]
    rig.at_gate(5)
    calm_s, stalled_s = taken_s(), []
    with case(rig, "a host stalls in every interval", [host], "pause", free="B13"):
        for _ in range(4):
            rig.at_gate(0.01)
            wake = strike(rig, "pause", [host])
            time.sleep(7)
            stalled_s.append(round(taken_s(), 1))
            wake()
    is_brief = min(stalled_s[1:]) < calm_s + 1
    rig.expect("B13", is_brief, f"a host that keeps stalling delays nobody: {stalled_s} s, for {calm_s:.1f}")


@lane("D5", **NO_HOME | {"equipment": (Plant,), "levels": (0.1,)})
def long_shortage(rig):
    """N91. A real generator is at its minimum when a shortage of four intervals begins."""
    plant, first = rig.equipment[0], rig.interval() + 5
    for i in range(5):
        rig.history["hosts"][i]["short"] = range(first, first + 4)
    with case(rig, "the market is short"):
        commands = []
        for n in range(first - 1, first + 4):
            rig.until(rig.gate(n) + 5)
            commands.append(round(plant.command("unit"), 2))
    rig.expect("D5", len(set(commands[:3])) == 1, f"a stale generator holds for two shortages: {commands}")
    later = export(rig, rig.C[0].config)[first + 2 : first + 4]
    steps = [round(record["steps"][str(plant.host.gens[0])], 2) for record in later]
    rig.expect("D5", commands[3:] == steps, f"it then takes the records' steps: {commands}, {steps}")


@lane("D14", **DEFAULTS | {"real": 0, "fleet": ((30, 1),) * 5})
def all_put_back(rig):
    """F2. The ledger, the auditor and most hosts are put back. The host that knows better is late."""
    back, holder = [*rig.C, *rig.A, *rig.H[1:]], rig.H[0]
    rig.at_gate(4)
    for node in back:
        faults.snapshot(node)
    time.sleep(2 * rig.period)
    acted_on = newest_record(rig)
    lateness = faults.begin(rig, "the holder is late", [holder], "pause")
    wake = strike(rig, "pause", [holder])
    with case(rig, "all others are put back", back, "rollback"):
        strike(rig, "rollback", back)()
        time.sleep(40)
        wake()
        lateness.update(healed=now(), over=now())
    still_in_the_ledger(rig, acted_on, "nearly all were put back")


@lane("D31", **SMALL)
def clock_at_the_act(rig):
    """A home's clock steps an hour ahead: in mid-interval, and then just after it has acted."""
    home = rig.H[-1]
    for after_s in (3, 0.03, 0.02, 0.04):
        rig.wait_for("sent")
        time.sleep(after_s)
        with case(rig, f"a home's clock steps {after_s} s after the commit", [home], "clock", free="D9"):
            mend = strike(rig, "clock", [home], 3600)
            time.sleep(1.5 * rig.period)
            mend()


@lane("D7", **SMALL | {"deadline": 60})
def thin_for_long(rig):
    """A real home has the 0.5 Mbit/s of promise 5, for 15 intervals."""
    queue = ["tc", "-n", rig.H[5].name, "qdisc"]
    with case(rig, "a home's uplink is 500kbit", when="before", free="D8"):
        sh(*queue, "add", "dev", "eth0", "root", "tbf", "rate", "500kbit", "burst", "16k", "latency", "100ms")
        time.sleep(15 * rig.period)
        sh(*queue, "del", "dev", "eth0", "root")


@lane("D3", **NO_HOME | {"equipment": (FullHouse,), "levels": (0.1,)})
def restarted_car(rig):
    """A car needs 4 kW for one interval. Its agent is killed after it has acted, and is back at once."""
    house = rig.equipment[0]
    for _ in range(2):
        rig.at_gate(-1)
        house.spoiled = {"car/needed_kwh": 4 * rig.period / 3600}
        rig.at_gate(0.8)
        house.needed_kwh, house.spoiled, before = 4 * (rig.period - 0.8) / 3600, {}, house.command("car")
        with case(rig, "kill a home's agent", [house.host], "kill"):
            strike(rig, "kill", [house.host])()
            rig.at_gate(-2)
            after = house.command("car")
            rig.expect("D3", after in (None, before), f"the same setpoint, or none: {after} after {before}")


@lane("D20", **NO_HOME)
def retired_idle(rig):
    """A host does not act on its record. Then one of its homes is retired."""
    host = rig.H[0]
    rig.authority("retire", host.homes[-1])
    with case(rig, "a host freezes before it acts", [host], "pause", "append"):
        wake = strike(rig, "pause", [host])
        time.sleep(2)
        rig.push()
        rig.history["retired"][host.homes[-1]] = now()
        time.sleep(rig.period + 3)
        wake()
