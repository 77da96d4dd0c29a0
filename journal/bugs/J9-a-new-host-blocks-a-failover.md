# J9: one new host that waited for its directory blocked a failover

Status: fixed

**Found by** an independent test of keys and enrolment.

**How it showed.** A host was enrolled and started, and its directory was held back until `hand-over`. When the leader died, the
other coordinator wrote no record.

**Cause.** [N240](N240-a-host-that-the-directory-lacks.md) made a new leader wait without limit for any caller that its directory lacked.

**Fix.** It waits only while a record is overdue, and not if the auditor's log has the ledger's head and the callers are fewer than the
agents whose hosts hold records and vouch. In N240 the ledger and the log were empty, so that leader still waits.

**What it costs.** If the ledger, the log, every server's directory and most listed hosts are put back together, a few newer hosts no
longer stop a second record. They count as away, as in M1.

**Left.** A first start after the first deadline still waits for the directory of a host that is running. So does a leader after an
outage, if the waiting hosts outnumber the market's agents.

**Test.** `test_a_new_host_that_waits_for_its_directory_holds_up_no_new_leader`, also with a lone auditor that has booted.
