# N921: a generator's grace ran out while every host's line was cut

Status: open

**Found by** an independent test of [N813](N813-grace-ran-out-with-no-broker.md)'s fix, on real processes. 0.3.0 has it too.

**How it showed.** The broker stayed up, and all hosts were cut off from it for 48 s. The generator came back 8 s after the homes, and the record said `shortage`.

**Cause.** Only the brokers' probes could show an outage, and they saw none.

**Tried.** Grace began anew when the first host was back in a cell that had none. That passed in the simulator, but the run on real processes
still said `shortage` at 48.6 s. Why was not traced, and the change was not kept.

**Test.** `test_so_does_a_generator_after_the_lines_of_all_hosts_have_failed_unseen` is expected to fail.
