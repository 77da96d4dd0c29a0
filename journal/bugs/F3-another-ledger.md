# F3: a standby on another ledger leads beside the true leader

Status: fixed by [the auditor's commit](../design/commit.md), but for what no design can tell. The rest is what came before.

**How it showed.** A standby's `prefix` lacked its last slash. It found an empty ledger with no leader, healed it from the hosts, and led. Devices followed records that the true ledger lacks.
A move to a new etcd cluster did the same, since `enroll coordinator` went on writing the old endpoints.

**Cause.** The lease that keeps out a second leader is in the store, and nothing said which store is the deployment's.

**Fix.** The directory lists the ledger's kind, endpoints and prefix, and a coordinator whose config differs ends with exit code 2 before it opens any store. New configs are written from the directory.
`hushgrid enroll DIR chain` moves the ledger. A coordinator's signature names the place that it was made for, and one for an earlier place counts only up to the last gate before the move.
So a coordinator that was forgotten, with the old directory and the old cluster, moves no device whose host has the new directory. What a host has followed before that stays good: see [N1](N1-move-takes-back-a-record.md).

**Test.** `tests/authority/test_chain.py`: `another_ledger`, `mistyped_coordinator`, `after_a_move`, `ledger_moves` and `newest_records_behind`.

**Not done, and why.** A name kept in the store can't do this. A lost ledger must be healed unaided, so an empty store has to be given the name, and a mistyped one is empty too.

**Two stores that configs spell alike.** An independent attack still forked the ledger twice on real processes: with a live copy of a SQLite coordinator, and with a mistyped prefix before the chain was listed.
No store can know of its copy, but the auditor and the hosts are the same for both. So a leader now *claims* each interval before it appends, for stale records too
([the rules](../../docs/commit.md)). The auditor grants one claim, or hosts with most of the agents do if it is away. The leader that loses stands aside, and says so.

The auditor keeps the whole record, and a successor writes that same one. So it need not tell a leader that crashed before its append from one that appended to another store.
Claims are signed, so a false auditor can't make one up, and a leader that it refuses goes to the hosts.

**Test.** `tests/protocol/simulated/test_two_stores.py`, and on real processes `mistyped_prefix_before_the_chain_is_listed`.

**What is left.** One leader reaches only the auditor, and the other only the hosts. To the first that is an outage of the hosts, and to the second an outage of the auditor, and in each of those stale records must go on.
Ending it means that either the auditor alone, or one host with most of the agents, could stop them. Neither can clear, so both write stale records with the same schedule. A test that is expected to fail shows it.

**Failed attempt: make both write the same bytes.** A stale record with no opened set was made to follow from the record before it alone: the reason `deadline`, no passes, an empty `not_acted`, and the deadline as its time.
That test then passed. But every outage then puts false statements in the ledger, and hides its reason, so `a_failover_with_no_auditor` failed.
Nor did it end the fork. When the first leader lost the hosts just after its pass, the stores still differed. That leader writes one fresh record, which no host gets.

**Two races.** A leader with the auditor's grant did not ask the hosts, so one without the auditor forked the ledger if the first was a second slow to append.
And a fresh record whose leader died between its append and telling anybody gave way, after the deadline, to a stale one in the other store.
- Hosts now keep the claim that they grant, as the auditor does, and are asked about every stale record. The second leader is refused, starts over, and writes the same record.
- A claim says whether its pass's sealed totals were saved in its leader's store. A successor whose store lacks them has another store, and writes the claimed record, however late.

The tests are `slow_to_append` and `dies_between_its_append`, which failed before. `its_own_store_lacks`, in `test_claims.py`, holds that one store still gets no fresh record after its deadline.

**Two more races.** The developers and an independent attack had found both, in the simulator.
- A leader stalled in the append of a *fresh* record until after the deadline, and the other had no auditor. Hosts are now asked about every record.
  So that this holds up no failover, a fresh claim gives way at once to a leader whose store has its sealed totals, since that is the same store.
- Each concentrator obeys whichever leader gave orders last, so the leader with the auditor's grant reached too few hosts. A poll is now no part of the orders: every concentrator carries it out for any coordinator.
  It also keeps its links in the cells that either leader has given it. Without that, a leader that had given up on it made it drop its hosts.
- That showed a third cause. Any summons let a host's grant lapse, though only a leader that is taking over reads the answer. Now it lapses only for that leader.
- A leader that stalled as it began to poll woke up with its half second gone, and went on. Its own pause no longer counts.

The tests are `slow_to_append`, in every layout, `given_up_on_the_concentrators` and `stalls_before`, which failed before. `a_moment_later` holds the failover.

**Two cases that no rule can end.** Each has a test that is expected to fail. In both a leader dies at the append of a fresh record, and its successor comes after the deadline.
Nothing but the first leader's store knows whether the append happened, and the successor can't read that store.
- The successor's store lacks the sealed totals, since it is a stray or was put back. If the append happened, readers have seen the record, and it must be written again. If not, it is written late (`put_back_before_the_append`).
  Writing a stale record in its place was tried: that test then passes, and `dies_between_its_append` forks the ledger. A late record is the lesser harm, since devices judge its age.
- The store was copied between the saving of the sealed totals and the append. The copy holds just what the first store would if its leader had died before the append, and then the record must not be committed after the deadline.
  Always writing the claimed record was tried: the fork ends, and a plain crash on one store then gives a late fresh record (`its_own_store_lacks`).

**Afterwards.** An independent attack reproduced both races, and tried random orders of restarts, pauses and copies in the simulator, and an upgrade with an older auditor's log on real processes.
A leader that was paused while it polled the hosts woke up and wrote with grants that had lapsed. It now asks again (`grants_that_have_lapsed`), and a successor now reads those grants.
The attack also found claims that stopped a market with one store: [N21](N21-claims-that-stop-the-market.md), [N22](N22-false-word-of-an-override.md) and [N23](N23-refusal-beside-a-slow-auditor.md).

**Cost.**
- Every coordinator must spell the endpoints alike, and a change of them takes the authority. A SQLite ledger's path is not signed: it has one coordinator, for which a wrong path is a lost ledger.
- Speed: one more exchange with the auditor, and one synced write of its log, before each append. A second follows it, and is not waited for.
- Availability: without the auditor a record is a second later, and needs hosts with most of the agents. A failover in that moment waits up to 10 s for their grants to lapse. The first clearing after a store is healed begins up to 5 s late, so that a stray that began empty loses. A stray that is a whole copy may be the one that goes on.
- Every record waits for a round to the hosts and a synced write at most of them, half a second at most. Its claim, with the whole record, goes to every host and into its journal, so a home gets each record once more, and not as an excerpt. With 400,000 homes and absences scattered at random, the record has 2 kB if 0.1% are left out, 6 kB at 0.5%, 26 kB at 5% and 56 kB at 20%. An excerpt has under 2 kB. What that does to brokers was not measured.
- If a leader dies just before its append and its store is then lost or put back, the fresh record is written after its deadline. Devices judge its age themselves.
- Protocol: version 6, and then 8. All nodes upgrade together. The head of the auditor's log has one more field, and older logs are read as they are.

An independent attack tried leaders that die around the append, with and without the auditor, and restarted hosts. It found that an earlier claim which one small host had granted outranked the auditor's, so a successor on another store wrote a different stale record. Hosts now outrank the auditor only with most of the agents (`one_small_host`, which failed before). The late fresh record has an expected failure, `put_back_before_the_append`.

Once hosts were asked about every record, an independent attack ran two leaders on two stores, on real processes, for nine minutes each in one cell and in four.
It paused and killed them around the append, and cut them off from the auditor and from etcd. Both wrote records, and the stores never differed. `storm_commit`, `storm_cells` and `thin` were kept.
A host with most of the agents, struck as it was asked, cost no interval. Where every host's disk took 1.5 s to sync and the period was 20 s, one interval was lost; whether it was before is not known.
