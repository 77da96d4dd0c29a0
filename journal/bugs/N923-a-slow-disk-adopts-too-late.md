# N923: a directory just before a gate leaves out a host with a slow disk

Status: open

**Found by** an independent test of [K49](K49-a-change-just-before-a-gate.md)'s fix, on real processes. 0.3.0 has it too.

**How it showed.** A directory was copied to the leader 0.2 to 2 s before a gate. A host with a 1.5 s fsync was left out, and the price was 146 for 187.

**Cause.** Not traced. The host is probably silent while it saves the directory, for longer than the preparation waits. No fix has been tried.

**Test.** The last in `tests/protocol/simulated/test_directories_at_a_gate.py` is expected to fail.
