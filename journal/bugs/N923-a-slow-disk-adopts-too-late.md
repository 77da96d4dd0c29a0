# N923: a directory just before a gate left out a host with a slow disk

Status: fixed

**Found by** an independent test of [K49](K49-a-change-just-before-a-gate.md)'s fix, on real processes. 0.3.0 has it too.

**How it showed.** A directory was copied to the leader 0.2 to 2 s before a gate. A host with a 1.5 s fsync was left out, and the price was 146 for 187.

**Cause.** A host saves a directory before it goes on, and is silent for those two syncs. Its patience is 1.5 s.

**Fix.** A host that has been sent a directory has grace until it says that it holds it, for up to 10 s and once for each version. That also
serves hosts of 0.3.0, which saving in the background would not. The tester's four intervals now have the prices of a fast disk, after 4 to 5 s.

**Elsewhere.** When an interval began again under a new directory, a cell could sum before it had sent that out, and so reported no home at all. It sends it first.

**Test.** The last in `tests/protocol/simulated/test_directories_at_a_gate.py`.
