# N381: after a boot on an old disk, a hold started a generator that was out

Status: partly fixed

**How it showed.** An independent tester found it on real processes, in attacking [N310](N310-old-journal-says-who-is-out.md) and the second fix of [N9](N9-no-hold-after-a-restart.md). Generators of 3 to 20 kW had equipment with `told`, and booted with no leader in reach.
One that was out, on an old disk or on none, was told 3 kW. One that had been put back since its copy was told zero, where it had 20 kW. Those on their own disks held.

**Cause.** The setpoints came from `told`, but the list of generators that are out came from the journal.

**Fix.** While `told` is newer than the journal, its `switched_off` counts too, and a generator that it shows running is not out. The tester's five generators now all hold.

**Test.** `test_n381_*` in `tests/findings/test_n380_to_n383_what_is_taken_up.py`. Four cases failed before.

**What is left.** `setpoints.csv` has no such list, and custom equipment may leave it empty. A generator that was taken out since the copy is then held at its least output. That case is expected to fail.

**Not chosen.** Taking every generator at zero to be out. An idle one would then never expire, nor keep to a least output that it gains. A new column in `setpoints.csv` would close it for gateways, and was not tried.

**Cost.** None seen.
