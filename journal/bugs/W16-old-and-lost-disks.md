# W16: an old disk sent a generator back, and a lost one took its setpoint away

Status: fixed by [new rules for what devices are told](../design/what-devices-are-told.md), but for what no host can tell. The rest is what came before.

**How it showed.** A host on an old disk, with no leader in reach, sent a generator from 39 kW back to 12. So did a kill on a full disk. A wiped host gave its generator no setpoint, though the record named one.

**Cause.** A host that had just started took its journal's newest setpoints for the devices' newest. And it could work out a setpoint only from a saved bid.

**Fix.** Until the leader has brought it up to date, a host holds its journal's setpoints only if that shows every gate up to its start, and no pass without a record. Otherwise devices have none.
A generator whose pass the journal lacks takes its line in the newest fresh record, shared among its devices by their present bids. It is marked stale if its limits keep it from the line.

**Test.** `tests/services/host/test_old_and_lost_disks.py`. Three older tests asserted that such a generator gets nothing, and now assert its line.

[What the devices were last told](N14-fresh-setpoints-taken-away.md) now outranks the journal. That mends both cases below, unless the machine has booted and its equipment can't say, or the gateway's folder was put back too.
`test_n14_what_devices_were_last_told.py` has them. The boot id alone would not do: a disk can be put back without a boot, and most boots are on the right disk.

**What remains,** in that case only. A copy that is made after a gate and before its pass, and put back within that same interval, is byte for byte the disk of a host that restarted in an outage, which must hold.
No rule can serve both. A test that is expected to fail shows it.

**Cost.** Availability: with no leader in reach, a host that was down across a gate, or restarts after a pass that got no record, leaves its devices to their defaults instead of holding.

An independent attack gave the host a clock as old as its disk, and the generator went from 36 kW back to 14. Nothing on such a host shows that a gate was missed. A test that is expected to fail shows it.
The cost above is wider than stated: see [N9](N9-no-hold-after-a-restart.md).

An independent attack on the note found [N92](N92-note-lost-or-too-old.md), by which a host under systemd had none after a restart.
It also had another machine stand in for the host. The first one's note is then as old as its disk, and is believed until it boots, as it must be after a plain restart. A test that is expected to fail shows it.

**Failed attempt.** A file in the journal, whose inode number and change time are noted, to tell a copy from the original. It was tried on a journal alone. An image of the disk kept both, so passed for the original.
The change time showed a copy that was made file by file. But it also took the right disk for a copy after a `chown -R`, which would widen N9. The inode number missed most such copies, since it was used again. It was left out.

Custom equipment's `told` [now counts as certain](N9-no-hold-after-a-restart.md), and the note also says [whether a generator is out](N310-old-journal-says-who-is-out.md).

**No fix is left to try.** In each case that remains, all that the host can read is the same as on a host that was only down, which D5 says must hold. Any rule treats both alike.
Never to hold after a start would end these rare cases, and leave every host that restarts in an outage to its defaults. Only state that is kept off the machine tells them apart: a leader, `told`, or the gateway's folder.
