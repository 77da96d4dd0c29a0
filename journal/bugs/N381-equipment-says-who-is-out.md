# N381: after a boot on an old disk, a hold started a generator that was out

Status: fixed by [new rules for what devices are told](../design/what-devices-are-told.md). The rest is what came before.

**How it showed.** An independent tester found it on real processes, in attacking [N310](N310-old-journal-says-who-is-out.md) and the second fix of [N9](N9-no-hold-after-a-restart.md). Generators of 3 to 20 kW had equipment with `told`, and booted with no leader in reach.
One that was out, on an old disk or on none, was told 3 kW. One that had been put back since its copy was told zero, where it had 20 kW. Those on their own disks held.

**Cause.** The setpoints came from `told`, but the list of generators that are out came from the journal.

**Fix.** While `told` is newer than the journal, its `switched_off` counts too, and a generator that it shows running is not out. The tester's five generators now all hold.

**A second fix.** `setpoints.csv` had no such list, so a gateway's generator was still started. The file now ends with a `switched_off` column, which the host reads back. A file without it is read as before.

**Test.** `test_n381_*` in `tests/devices/test_restarts.py`. Four cases failed before the first fix, and two more before the second.

**What is left.** Custom equipment whose `told` leaves `switched_off` empty, against [its contract](../../docs/configuration.md#your-own-equipment). A generator that was taken out since the copy is then held at its least output. That case is expected to fail.
It is the same with a gateway's folder that was put back too ([W16](W16-old-and-lost-disks.md)), or whose file has no row for that generator.

**No fix is left to try.** The host then sees the same disk and the same answer for a generator that is out as for one that is idle, and no leader. Whichever it assumes is wrong for the other.
If it took every generator at zero to be out, an idle one would never expire, nor keep to a least output that it gains.

**Cost.** `setpoints.csv` has one more column, at the end.

An independent attack ran the second fix on real processes. A generator that was out stayed at zero after a boot on an old disk. A host with no journal held from a `setpoints.csv` of the last release.
