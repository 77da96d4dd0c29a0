# FD7. Lossy lines passed for a crowd that had gone

Status: fixed

**Found by** new seeds of the simulator, at 1e062333. No release had it.

**How it showed.** `hushgrid simulate --cells --seed 92300003` had three stale intervals, and left a healthy home out of another. That story has lossy lines and a deadline of 15 s.

**Cause.** A cell [drops its plan](../design/summing-ahead.md) when a crowd has gone. It went by its rounds of echoes, which lossy lines thin just as much. So it began again for a few dead hosts.

**Fix.** Over a third of its hosts must have stayed silent. A smaller crowd is waited for inside the plan, as before.

**Test.** That seed, in `test_earlier_seeds.py`.
