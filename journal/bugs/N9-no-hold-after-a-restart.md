# N9: a host that restarts in an outage may not hold

Status: fixed by [new rules for what devices are told](../design/what-devices-are-told.md), but for what no host can tell. The rest is what came before.

**How it showed.** With no records coming, a host that restarted gave its devices no setpoint, where they should hold for 12 intervals. It came with the fix of [W16](W16-old-and-lost-disks.md), which is kept: a generator that goes back to an older setpoint is worse.

**Cause.** A host that has just started takes its journal for an old copy, unless that shows every gate and no pass since its newest record. One that restarted twice seemed to have missed a gate, since it saves no bids until its clock is confirmed.

**Fix.** Unless the machine has booted, [a note in memory](N14-fresh-setpoints-taken-away.md) says what the devices have, and they hold that. A host whose clock is unconfirmed saves an empty list of passes for each gate.

**Test.** `tests/services/host/test_last_told.py`: `n9_a_host_that_restarts`. `test_w16_old_and_lost_disks.py`: `restarts_in_an_outage_holds_on`, of which two cases are expected to fail.

**What remains.** A machine that was down across a gate, or after a pass, and has booted. Its disk is byte for byte a copy from that moment of one that went on to act.

**Not chosen.** An empty `Commit` from a coordinator whose ledger is down, to say that the host is up to date. It can't know: if only it is cut off from the ledger, another has led since, and the host may have acted on those records.

**Cost.** One fsync for a gate that no pass follows, while the clock is unconfirmed.

An independent attack on the note found [N92](N92-note-lost-or-too-old.md), by which a host under systemd had none after a restart.

**A second fix.** Custom equipment's `told` says what the devices themselves have, so it now counts as certain, like the note. They hold that after a boot, whatever the disk. A gateway's `setpoints.csv` still does not, since it may have been put back too.
`test_n9_after_a_boot_*`, in `test_n14_what_devices_were_last_told.py`, failed before. The cost is that `told` must not answer from the host's own disk.

**Whether a fix is left.** None, for a host that can reach nobody. It has the same disk, clock and files in two histories. In one it was down, and D5 says hold. In the other it acted and was put back, and D3 forbids that hold.
Any rule does the same in both, so breaks one. The present one gives no setpoint, and never a wrong one.
Where the auditor is in reach, its signed head now vouches that no later record is fresh, and the host holds.

An independent attack on the second fix, on real processes, booted generators with `told` on their own, old and empty disks. All held, but see [N381](N381-equipment-says-who-is-out.md). The test fails without the fix.
