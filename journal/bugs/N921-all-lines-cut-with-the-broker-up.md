# N921: a generator's grace ran out while every host's line was cut

Status: fixed

**Found by** an independent test of [N813](N813-grace-ran-out-with-no-broker.md)'s fix, on real processes. 0.3.0 has it too.

**How it showed.** The broker stayed up, and all hosts were cut off from it for 48 s. The generator came back 8 s after the homes, and the record said `shortage`.

**Cause.** Only the brokers' probes could show an outage, and they saw none.

**Fix.** [The leader notes when too few homes were last in reach](../design/after-an-outage.md), and waits for the rest from then.
The tester's runs now give 204.08, and 164.44 with a grid, at 54 s and with nobody left out. So does one with concentrators and both generators late.

**Found on the way.** A cell that was asked again, and had nothing to ask its hosts, reported them as unheard. The leader then passed a healthy cell on.
It now expects an answer only when it begins a plan, or has no host.

**Test.** `test_so_they_do_after_the_lines_of_all_hosts_have_failed_unseen`, and the two after it.
