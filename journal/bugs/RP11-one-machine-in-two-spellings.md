# RP11: one machine in two spellings served both parties

Status: fixed

**Found by** an independent test with inputs from public reports.

**How it showed.** `ops.example` was the coordinator and `OPS.example` the auditor, and `init` accepted that.

**Cause.** Addresses were compared as text.

**Fix.** `inventory.host_of` gives one form for case, a final dot, and the spellings of an IP address. Every comparison uses it, also that of ports. Servers keep the spelling that they were given, since a final dot matters to a resolver.

**Test.** `tests/authority/test_inventory.py`: three cases of `test_a_bad_inventory_is_refused_with_its_cause_and_nothing_is_made`, and `test_a_machine_that_is_spelled_anew_keeps_its_servers_and_their_ports`.

**Cost.** None. Two names that are aliases still pass, since nothing is looked up.
