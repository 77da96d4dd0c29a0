"""Lanes that upgrade a live market by the steps in CHANGELOG.md. $OLD is an installed clone of e8a9c231."""

import json
import re
import time

import faults
from boot_lanes import told
from faults import case, kill, start, strike
from lanes import CELLS, SMALL, lane, new_key, newest_record
from misuse_lanes import export
from rig import NO_TLS, UNCHECKED, now

CONNECTION = {"target_kw": 120, "limit_kw": 200, "export_limit_kw": 60}
CONNECTION |= {"wholesale_price": 70, "peak_price": 80, "export_spread": 15}


def audit_pages(rig):
    log = rig.hushgrid("auditor-log", rig.A[0].config, "--first", 0, "--json").stdout
    return [json.loads(line) for line in log.splitlines()]


def kept_in(before, after):
    """Each has all that it had, though it may have gained fields."""
    return len(after) >= len(before) and all(
        old.items() <= new.items() for old, new in zip(before, after, strict=False)
    )


class Stored:
    """What the old release says that it has stored. Make it once the market has run for a while."""

    def __init__(self, rig):
        self.rig, self.at = rig, now()
        newest_record(rig)
        self.ledger, self.pages = export(rig, rig.C[0].config), audit_pages(rig)[:-1]

    def expect_whole(self):
        rig, ledger = self.rig, export(self.rig, self.rig.C[0].config)
        rig.expect("D25", kept_in(self.ledger, ledger), "the ledger is whole")
        counts = len(self.ledger), len(ledger)
        rig.expect("D25", 0 < counts[0] < counts[1], f"both releases have written records: {counts}")
        rig.expect("D25", kept_in(self.pages, audit_pages(rig)), "the auditor's log is whole")
        for node in rig.everyone:
            lost = node.said("aside", self.at) + node.said("damaged", self.at)
            rig.expect(
                "D25", not lost, f"nothing that was stored is taken for damage: {node.name} {lost[:1]}"
            )


def install(rig, nodes=None):
    """For the board's commands, and for these nodes from their next start. By default that is all."""
    rig.bin = str(rig.repo / ".venv/bin/hushgrid")
    for node in rig.everyone if nodes is None else nodes:
        node.cmd = [rig.bin]
        text = node.config.read_text()
        if node in rig.C + rig.A[:1]:
            node.config.write_text(text.replace("[http]\n", f"[http]\n{NO_TLS}"))
        elif node.role == "h" and not (node.real or node.seals):
            node.config.write_text(UNCHECKED + text)


def back_up(rig):
    backup = rig.out / f"backup-{now()}.db"
    rig.hushgrid("ledger", "backup", rig.C[0].config, "--out", backup)


def stop(nodes):
    for thread in [node.rig.spawn(node.terminate) for node in nodes]:
        thread.join()


def carry_on(rig):
    """The authority's register serves the new release: it enrols, retires and changes a key."""
    host = rig.enroll(10)
    host.start()
    with case(rig, "enrol a host", [host], "kill", "sent", free="D25"):
        rig.push()
    with case(rig, "retire a home, and change the leader's key", when="sent", free="D25"):
        rig.authority("retire", rig.H[0].homes[-1])
        rig.push()
        rig.history["retired"][rig.H[0].homes[-1]] = now()
        new_key(rig, rig.leader)


def one_at_a_time(rig):
    """The market runs on both releases for dozens of intervals, and may lose none of them."""
    time.sleep(rig.period)
    stored, old_bin = Stored(rig), rig.bin
    for node in rig.everyone:
        node.cmd = [old_bin]
    install(rig, [])
    for node in rig.A:
        upgrade(rig, [node])
    with case(rig, "the board counts the batteries", when="sent", free="D25"):
        rig.authority("rules", "--homes-with", f"battery={sum(len(host.homes) for host in rig.H)}")
        rig.push()
    others = rig.M + rig.E + rig.B + rig.C + rig.K
    for node in rig.random.sample(others, len(others)):
        upgrade(rig, [node])
    expect_releases(rig, 1)
    hosts = rig.random.sample(rig.H, len(rig.H))
    for at in range(0, len(hosts), 2):
        upgrade(rig, hosts[at : at + 2])
        if at == 0:
            expect_releases(rig, 2)
    expect_releases(rig, 1)
    carry_on(rig)
    stored.expect_whole()


def upgrade(rig, nodes):
    """Just after a record, which a lone server needs."""
    name = f"upgrade {' '.join(node.name for node in nodes)}"
    with case(rig, name, nodes, "sigterm", "sent", free="D25"):
        time.sleep(1.5)
        stop(nodes)
        install(rig, nodes)
        start(nodes)


def expect_releases(rig, count):
    """The leader's own word shows that the hosts really differ."""
    status = rig.hushgrid("status", rig.leader.config, check=False).stdout
    line = next((line for line in status.splitlines() if line.startswith("releases")), "")
    rig.note(line)
    rig.expect("D25", len({*re.findall(r"\d+\.\d+\.\d+", line)}) == count, f"it names {count}: {line}")


ROLLING = {"old": True, "period": 12, "deadline": 10, "standing": (1,)}
lane("D10 D25", name="upgrade_rolling", **ROLLING)(lambda rig: one_at_a_time(rig))
lane("D10 D25", name="upgrade_rolling_cells", connection=CONNECTION, **CELLS | ROLLING | {"etcd": False})(
    lambda rig: one_at_a_time(rig)
)


def between_two_gates(rig):
    time.sleep(rig.period)
    stored = Stored(rig)
    with case(rig, "upgrade every node", rig.everyone, "sigterm", "sent", 90, free="D25"):
        time.sleep(1.5)
        before = {host: told(host) for host in rig.H if not host.real}
        stop(rig.C)
        back_up(rig)
        stop(rig.everyone)
        install(rig)
        start(rig.everyone)
        rig.at_gate(-0.5)
        for host, rows in before.items():
            rig.expect("D25", told(host) == rows, f"devices keep their setpoints: {host.name}")
    carry_on(rig)
    stored.expect_whole()


ROOMY = {"old": True, "period": 30, "deadline": 25}
lane("D10 D25", name="upgrade", **ROOMY)(lambda rig: between_two_gates(rig))
lane("D10 D25", name="upgrade_cells", **CELLS | ROOMY)(lambda rig: between_two_gates(rig))
lane("D10 D25", name="upgrade_sqlite", connection=CONNECTION, **SMALL | ROOMY)(
    lambda rig: between_two_gates(rig)
)


def midway(rig, when):
    """All are killed in mid-clearing. One host has been down for two intervals, and is for two more."""
    stored, late = Stored(rig), rig.H[1]
    absence = faults.begin(rig, "a host is down across the upgrade", [late], "kill")
    bring_back, others = strike(rig, "kill", [late]), [node for node in rig.everyone if node is not late]
    time.sleep(2 * rig.period)
    with case(rig, "upgrade in mid-clearing", others, "kill", when, 60, away=[late]):
        kill(others)
        install(rig)
        start(others)
    time.sleep(rig.period)
    bring_back()
    faults.recover(rig, [absence])
    stored.expect_whole()


for moment in ("opened", "append"):
    lane("D10 D25", name=f"upgrade_{moment}", old=True, **SMALL)(lambda rig, when=moment: midway(rig, when))


@lane("D10 D25", old=True, **SMALL | {"real": 0})
def upgrade_behind(rig):
    """The ledger is put back as it is upgraded. The rest must come from what the old release has kept."""
    leader = rig.C[0]
    newest_record(rig)
    faults.snapshot(leader)
    time.sleep(2 * rig.period)
    stored = Stored(rig)
    with case(rig, "upgrade on an old ledger", rig.everyone, "sigterm", "sent", 60, lost_ledger=True):
        stop(rig.everyone)
        faults.roll_back(leader)
        install(rig)
        start(rig.everyone)
    rig.expect("D25", leader.said("restoring records"), "the leader gets the lost records back")
    stored.expect_whole()
