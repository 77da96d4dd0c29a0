# N1026: a switch of protocol was signed while the leader could not speak it

Status: fixed

**How it showed.** An independent test of the fixes to privacy ran `enroll protocol 11` with a leader of 0.3.0. Intervals were then stale.

**Cause.** The authority asked only the auditor what it runs. With brokers it can't call a coordinator.

**Fix.** Coordinators and concentrators name their protocols in the TLS handshake, and 0.3.0 names none. The auditor tells the authority what each spoke at its last call. A switch upwards needs every one that is not revoked. A first message would also have done, but the auditor takes a link that has carried one to be in use, and would refuse the true leader beside a copy.

On real processes, the switch was refused under a leader of ead538d1 and signed after its upgrade. All nine intervals were fresh.

**Cost.** A server that has been down since the auditor started holds a switch up. With no replica in reach the command can check nothing, as before.

**Test.** `test_nor_to_one_that_a_server_of_the_operators_may_not_speak`.
