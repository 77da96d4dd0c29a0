"""A lane in which hosts' machines boot on disks that are empty or old."""

import shutil
import time

import faults
from faults import case, kill, start, strike
from lanes import SMALL, lane


def told(host):
    path = host.dir / "bids/setpoints.csv"
    return [line.split(",") for line in path.read_text().splitlines()[1:]] if path.exists() else []


def boot_on(host, copy):
    """Its `data_dir` is a copy or else empty, and `setpoints.csv` is lost."""
    kill([host])
    faults.wipe(host)
    host.reboot()
    (host.dir / "bids/setpoints.csv").unlink()
    if copy:
        shutil.copytree(copy / "data", host.data)
    host.start()


@lane("D3 D5", disks=True, **SMALL | {"real": 0, "period": 20, "deadline": 15})
def boots(rig):
    """A host's machine boots on an empty disk, on a copy, and in an outage."""
    host, copy = rig.H[0], rig.out / "copy"
    rig.at_gate(3)
    with case(rig, "a host boots on an empty disk", [host], "wipe"):
        before = told(host)
        boot_on(host, None)
        rig.at_gate(-1)
        rig.expect("B1", told(host) == before, f"fresh setpoints stay: {len(told(host))} of {len(before)}")
    host = rig.H[1]
    rig.at_gate(-1)
    with case(rig, "a host boots on a copy from before this pass", [host, *rig.C], "rollback"):
        kill(rig.C)
        rig.at_gate(1)
        shutil.copytree(host.dir, copy, symlinks=True)
        start(rig.C)
        if not rig.wait_for("sent", 10):
            raise RuntimeError("the leader was not back in time")
        time.sleep(1)
        kill(rig.C)
        before = {(row[1], row[2]): row[3] for row in told(host)}
        boot_on(host, copy)
        rig.at_gate(-1)
        moved = [row[:5] for row in told(host) if row[5] == "0" and row[3] != before[row[1], row[2]]]
        rig.expect("D3", not moved, f"the same setpoints after a boot, or none: {moved[-1:]}")
        start(rig.C)
    host = rig.H[2]
    rig.at_gate(3)
    with case(rig, "no coordinator, and a host is off across a gate", [host, *rig.C], "power cut"):
        kill(rig.C)
        mend = strike(rig, "power cut", [host])
        rig.at_gate(1)
        mend()
        rig.at_gate(rig.deadline + 4)
        held = [row for row in told(host) if row[5] == "0"]
        rig.expect("D5", held, f"devices hold after a boot in an outage: {len(held)} rows")
        start(rig.C)
