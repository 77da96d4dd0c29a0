# N813, N814: grace ran out while no broker worked

Status: fixed

**Found by** an independent test of the core under faults, on real processes.

**How it showed.** The only broker came back 45 s after a coordinator's start, or 125 s after a gate. The generator dialled 8 s after the homes.
The record said `shortage`, or a fresh price of 17,500 where 204 was due.

**Cause.** A host that had never been seen was expected for only 30 s from the start, and grace ended at half of the deadline. Both ran while nobody could dial.

**Fix.** Any missing host is judged by the brokers' probes. While no broker works and no host is there, nobody is given up on, and grace begins anew afterwards.

**Elsewhere.** Concentrators run the same code. With both restarted, the broker back 45 s after the gate and one host 10 s later, real processes left nobody out.

**Test.** `test_hosts_have_their_time_to_dial_a_broker_that_starts_long_after_the_leader`. Both of the tester's runs now give 204.08, with nobody left out.
