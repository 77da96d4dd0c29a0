# Runs of the outside check

[The outside check](../../tools/outside-check/README.md) holds a real deployment against [the promises](../../docs/promise-list.md).

## 2027-01-10, large fleets and the default rules, seeds 41077, 52361 and 63709

By a model that had written none of the product before this check. It wrote the new lanes, and then the one fix below. One or two lanes ran at a time, on 12 cores that other
work shared, with a load of 25 to 75 on 32. **So the times show only the order of size, and this is no run of the default lanes.**
No lane lost or forked a record, or showed a wrong price, balance or setpoint.

| commit, seed | result | lanes |
|---|---|---|
| 8b08a12e, 41077 | kept | `upgrade`, `upgrade_cells`, `schedule`, and `field_false_rows`, which was very slow |
| | BROKEN D17, and `ERROR` | `low_share`. Both were the check's: it still asked for half of the fleet, and read a key that the console lacks |
| 66ae60fa, 41077 | kept | `field_false_rows` |
| 120e0aca, 41077 | kept | `upgrade_rolling_cells`, `blackout_of_a_site` |
| 47e9992e, 41077 | kept | `upgrade_rolling`, `whole_grid`, `storm_default_rules` (240 s), `field_look`, `slow_concentrator` |
| | **BROKEN D7 and D35** | `field_failover`, in its first interval only. 53 of 7,298 healthy homes were left out, and `hushgrid check` rightly said so |
| 9d68d3e9, 52361 | kept | `field_delivery` |
| 32613f79, 63709 | kept | `field_failover`, `field_delivery`, `field_look`, `low_share`, `storm_default_rules` (200 s), `upgrade_rolling_cells` |
| | kept, but shows little | `slow_concentrator`: see below |
| stopped before their ends, to free the machine | no verdict | `storm_grid` and `low_share` at 9d68d3e9, `storm_grid` and `field_false_rows` at 32613f79, and a second `blackout_of_a_site` at 47e9992e |

The last commit is the one that was frozen. Two later changes of the product, ed8ccf9f and c93c931c, were in no lane.

### What it found

- **A false row in a large cell swamped the auditor.** The cell asks for a commitment to each home's seal, which takes over half a second for 2,500 homes. It asks again after 0.15 s, and
  the auditor worked each repeat out anew. With three liars among 5,000 homes, an interval took over 30 s, and the market fell further behind with each.
  Since 66ae60fa each is worked out once. The same seed then took 11 to 14 s, and 19 s when a concentrator died. At 32613f79 three intervals of another seed took 7 to 9 s.
  That is still three times an interval with no liar, and such a member can do it in every interval until it is revoked.
- **Each interval of an outage waited for the same absent hosts.** With 8 of 20 large hosts cut off, later intervals took 20 s at 8b08a12e. At 32613f79, which has 761883a4, one with no other fault took 3 s.
- **The breach of D7 looks like starvation.** The load was near 70, and about 1,360 of the 7,500 homes first reached a broker after the first gate. The other 12 intervals left out one healthy home between them.
  The rule was not eased. The later run, with another seed and commit, left out none.
- **`slow_concentrator` is too easy to pass.** At 47e9992e the cell moved after the fourth slow interval, as documented. At 32613f79 it stayed for all eight, and moved only once the
  concentrator was quick again. By the code, a cell moves only if half a period is left after the delivery, and the lane's 20 s leave too little after a clearing of 6 s.
  The rule did not change between the two, and the default period has the time. That was not confirmed by a run. The lane needs a longer period, and should ask when the cell moved.

### Promise by promise

*Frozen* means that a lane at 32613f79 tested it.

| promise | what was seen | frozen |
|---|---|---|
| B1, B2, D1, D2: balance, price and setpoints | Every fresh interval was solved again, in fleets of up to 200,000 homes. No price was over 0.5% off | yes |
| B3 to B5, D3, D4, D6, D16: order and the commit | Kept through the storms, the blackouts and each leader's death. The lanes on the swarm check only the chain, the hashes and each act's record and time | yes |
| B6, B7, D5, D19, D20: refusal and holding | Kept in the stale intervals of the storms and of `low_share` | yes |
| B11, B12, D7: churn, loss and participation | With 2% churn and 1% loss, at most 3 healthy homes of 50,000 missed an interval. The one breach is above | yes |
| D10, D11: recovery and failover | No lone server's death or freeze cost an interval, in a clearing or in the delivery | yes |
| D12, D17, D18: nodes and the auditor's rules | Kept | yes |
| D25: the upgrade from e8a9c231 | All at once and rolling, with one cell and with several. The ledger and the auditor's log stayed whole, and no interval was lost from the first step on | rolling, in cells |
| D8, D38: liars in cells of 2,500 | Forged proofs and false rows were left out in each interval. False rows cost no healthy home its place. The lanes do not ask who is named | forged proofs |
| D50: the look | All 14 intervals had one look at two of 20 cells, blurred, at 13 prices at most. Only those in which the leader died counted two passes | yes |
| D51: the whole grid | Three intervals with drawn price levels took one pass each. Under six failovers the price was that of all the bids | no |
| D52: the low share | With no count, 60% of the homes gave a stale interval. With it, 60% and 45% cleared, through a dead leader and a dead auditor, and 40% did not. Five intervals left 67 of 72 | yes |
| D53: two etcd members | After each of three blackouts, two sites cleared by themselves and lost no record. The blow that came after an opening cost that interval | no |
| D54: `not_acted` | It lacked nobody and wronged no healthy home, with servers struck up to 0.7 s after the record | yes |
| D55: a slow concentrator | It cost no interval and no home. For the move, see above | in part |
| D56: the ramp limit and the schedule | 30 intervals had the price of this check's own bid for the connection. Each aim and shortfall followed from the docs, through four leaders' deaths | no |

### What was not checked

- Privacy (B8 to B10, D28), forgery by servers (B15, D40, D42), thieves and access (D21 to D23), lost ledgers (D14, D15), clocks, devices (D29, D32, D33) and pay (D45, D46). Their lanes were last run on the days below.
- The plan, engines and relief (D57 to D59) have only the project's tests.
- `low_share` has large hosts, whose homes have no kinds. So the census at 0.45 was not tried, nor a look in an outage, nor a spent allowance.
- In the lanes whose names begin with `field`, and in `slow_concentrator`, 99% of the homes are [the swarm's](../../docs/swarm.md), and share processes. In the others each node is a process, but most homes share hosts.
- `storm_grid`, `rounded_residual` and `event` have not run to their ends since the solver learnt the ramp limit.
- No lane plays the changelog's steps for prices, events, ramp limits or boxes.

## 2027-01-10, the upgrade from e8a9c231

By the model that wrote the rolling lanes, with the product at 845c21de and seed 8105.

| result | lanes |
|---|---|
| kept | `upgrade_rolling`, with three of each server on etcd, and `upgrade_rolling_cells`, on SQLite with a grid connection. They ran 52 and 46 intervals, and none was stale from the first step on. Also `upgrade_sqlite` and `upgrade_behind` |
| kept at 40a6de3a, with seeds 8102 and 8103 | `upgrade_opened`, `upgrade_append` |
| stopped before their ends | `upgrade`, `upgrade_cells` |

Earlier runs of the first three were `ERROR` for full cores, with nothing broken. Two lanes rested on what 2374d0c lacked, and [were changed](../tests-replaced/outside.md#since-the-upgrade-lanes-start-from-e8a9c231).
No lane plays the changelog's steps for prices, events, ramp limits or boxes.

## 2027-01-09, seeds 60109, 71233 and 84127

By a model that had written none of the product. Other work kept the load between 20 and 160 on 32 cores, so **this is not a whole run on one commit**, and a lane that ended as `ERROR` has not passed.
No lane lost or forked a record, and each `BROKEN` was traced to the check. Storms took 240 s, but 540 s at db8e1cb5.

| commit, seed | result | lanes |
|---|---|---|
| db8e1cb5, 60109 | kept | `access`, `archive`, `boots`, `chargers`, `event`, `failover`, `limits`, `lost_ledger`, `lying_members`, `operations`, `outage`, `rot`, `same_answer`, `stolen_keys`, `storm_grid`, `twin` |
| | BROKEN | `storm_brief`, `storm_brief_sqlite`, `storm_clocks` (D5), `readings` (D1, D2) |
| 48fad38d, 71233 | kept | `auditor`, `forged_history`, `lost_members`, `moved_back`, `old_snapshot`, `power_cut`, `power_cut_sqlite`, `sites`, `two_stores`, `unseen_record`, `workers`. Also `storm_big:60109` and `storm_brief:55117`, which had failed before |
| | BROKEN | `etcd_thief` (D19), `stolen_worker` |
| | `ERROR` for full cores, with nothing broken | `storm_cells`, `storm_commit` |
| ebaf0ce2, 84127 | kept | `bad_broker`, `boot_clock`, `chargers`, `clocks`, `cut_files`, `etcd_thief`, `flood`, `hold_full_disk`, `hold_limits`, `hold_power_cut`, `idlers`, `limits`, `long_shortage`, `lossy`, `lying_members`, `operations`, `readings`, `rot`, `slow_consumer`, `stolen_keys`, `storm`, `storm_cells`, `storm_commit`, `storm_sqlite`, `thin`, `twin`, `two_brokers`, `two_stores`, `unproved`, `unproved_at_workers`, `vote`, `weak`, `workers`, `wrong_prefix`, `wrong_timetable`. All three controls were caught |
| | BROKEN | `greedy`, `stolen_worker`, `watched` |
| | `ERROR` for full cores, with nothing broken | `bad_files`, `colluders`, `event`, `failover`, `forged`, `late_holders`, `lying_concentrator`, `same_answer`, `shortage`, `storm_changes`, `storm_clocks`, `storm_gossip`, `storm_grid` |
| d86d6337, 84127 | kept, with the altered nodes mended | `bad_files`, `greedy`, `late_holders`, `shortage`, `watched` |
| | `ERROR` for full cores, with nothing broken | `stolen_worker` |

| what was `BROKEN` | cause |
|---|---|
| The three storms | A host marked an interval's own setpoints stale once it was over, after a boot or a step of its clock. The check wanted those of the interval before |
| `readings` | The check took a status from 28 ms before the gate for the home's bid |
| `etcd_thief` | A console's health showed the middle of a restore, with its alarm, 0.15 s after the market was back |
| `greedy`, `stolen_worker`, `watched` | Their altered nodes raised, since the code that they patch had changed. With that mended, the auditor's new rule refused the greedy leader, which cost an interval |

The histories of the first three rows pass [the mended rules](../tests-replaced/outside.md#since-ead538d1). Those three storms were judged again, and not played again with that seed.

The two brief storms also showed a small fault of the product, which is open. A host that had followed a record and then booted logged "no record" for it at the next gate, and left `hash` empty in its stale rows.
Its setpoints were right. By the code, that takes a deadline within 2 s of the period.

## 2027-01-08, seed 60617

The first whole run on the prepared pass, by a model that had written none of it. The product was 7e4d56c4. Up to 20 lanes ran at once, with storms of 540 s, beside other work: 1,773 intervals and 905 faults.
No breach was excused for load. No record was lost or forked, and the worst price was 0.41% from the central solver's.
An earlier start with this seed was stopped after seven minutes, since the cores were full. All 15 lanes that had ended were `ERROR`, and seven of them `BROKEN` too. Lanes now start only while cores are idle.

Kept (70): `access`, `archive`, `auditor`, `bad_broker`, `bad_files`, `boot_clock`, `boots`, `chargers`, `clocks`, `colluders`, `cut_files`, `etcd_thief`, `event`, `failover`, `flood`, `forged`, `forged_history`, `greedy`, `hold_full_disk`, `hold_limits`, `hold_power_cut`, `idlers`, `late_holders`, `limits`, `long_shortage`, `lossy`, `lost_ledger`, `lost_members`, `lying_concentrator`, `lying_members`, `moved_back`, `old_snapshot`, `operations`, `outage`, `power_cut`, `power_cut_sqlite`, `readings`, `rot`, `shortage`, `sites`, `slow_consumer`, `stolen_keys`, `stolen_worker`, `storm`, `storm_cells`, `storm_changes`, `storm_clocks`, `storm_commit`, `storm_gossip`, `storm_street`, `thin`, `twin`, `two_brokers`, `two_stores`, `unproved`, `unproved_at_workers`, `unseen_record`, `upgrade`, `upgrade_append`, `upgrade_behind`, `upgrade_cells`, `upgrade_forged`, `upgrade_opened`, `upgrade_sqlite`, `vote`, `watched`, `weak`, `workers`, `wrong_prefix`, `wrong_timetable`. Both controls were caught.

| lane | verdict | cause |
|---|---|---|
| `storm_brief_sqlite` | **BROKEN D9**, twice | The only auditor lost power in a clearing, which cost that interval. It is a known issue |
| `storm_brief` | **BROKEN D9**, once | All three replicas did. The known issue spoke only of a lone auditor. It now has this case, with an expected failure |
| `storm_sqlite`, `storm_grid` | BROKEN D5 | Hosts that had booted, and reached nobody who could vouch for their journals, wrote nothing. That is M4, which the checker lacked. The same histories pass [its new rule](../tests-replaced/outside.md) |
| `storm_big` | ERROR | Its generators bid more than the default rating, so the market was always short. It now rates them |

The other lanes ran at 1f63fd68 with the same seed, but for `diameter`, `stalled` and `lone_auditor`, which ran a little before 7e4d56c4 with seed 5.

| result | lanes |
|---|---|
| kept | `storm_big`, `storm_direct`, `storm_full_disks`, `churn`, `churn_field`, `diameter`, `transcripts`, `clock_at_the_act`, `restarted_car`, `retired_idle`, `thin_for_long` |
| BROKEN, as known | `all_put_back` forks, which is M1. `alternate` reads a home (B8, B10). `lone_auditor` loses an interval (D9) |
| BROKEN B13, as known, **and worse** | `stalled`: a host of 50 that stalls at every gate now delays each record by up to 3.8 s. At 9e7f43c it was 1 to 3 s |

### What the new lanes found

| found by | what happened | cause, and the fix |
|---|---|---|
| `stolen_worker` | A worker that was cut off from the concentrators, but not from its replica, cost an interval with a deadline of 12 s | Three waits added up: 8 s for TCP, 3 s before the replica stood in, and up to 5 s before the cell asked again. Removing the second was not enough. With the third gone too, it cleared in 11.2 s |
| the same, on full cores | A host raised `KeyError` at a beacon that came just after its cell changed | The benchmark of members found it at the same time, and it was mended there |

### What did not fork it

| attack, on real processes | what happened |
|---|---|
| An altered auditor signs with a worker's secret, and an altered leader appends that | No device acted, no console showed it, and `ledger verify` failed. The true chain went on afterwards |
| The leader and both concentrators check no proof, with workers in use | Each such interval was stale |
| Two or all three archives give other lists, no lists or another header | Readers got the true day or an error. Members copied the day anew, and the auditor gave it back after all three disks were lost |
| The replicas' log is put back, by its disks or by writes, and a thief asks a replica that slept | Refused. At 61ce3114, before [that fix](commit.md#a-replica-that-was-away), the same lane got a second signature |
| Just after an upgrade, the ledger gains two records, has another last one, or is made up. Two of those also had no log | No record followed any of the four. The market went on from the backup |

Two cases were only read in the code, and not played. A replica whose clock is over 10 s behind at a break does not doubt that interval, so the fourth attack should then work.
An auditor and a coordinator that are cut off together go on writing stale records, so replacing both meanwhile should give two chains. That is M1, with the old machines as the copies out of reach.

## 2027-01-08, seed 80821

The lanes on restores, two stores, stolen keys, the commit, the auditor and the upgrade from 2374d0c, by someone who had written none of it. Seven ran at once, with a storm of 540 s.
Other work kept the load between 25 and 80 on 32 cores, and no time limit is judged while they are full. A lane that ended as `ERROR` for full cores was run again; the `BROKEN` one only after a fix.

| result | lanes |
|---|---|
| kept at 8b52c8d0, and again after the fixes | `storm_commit`, `lost_ledger`, `late_holders`, `two_stores`, `moved_back`, `stolen_keys`, `auditor`, `rot`, `upgrade`, `upgrade_cells` |
| `ERROR` for full cores with nothing broken, and kept after the fixes | `upgrade_sqlite`, `lost_members`, `twin`, `old_snapshot` (at its third run) |
| BROKEN D19, and kept after its fix | `etcd_thief` |
| run only after the fixes, and kept | `upgrade_append`, `upgrade_behind` |
| new: it forked at 8b52c8d0, and was kept after its fix | `forged_history`. Its first version did not boot the auditor afterwards, and the market stayed down. One run was `ERROR` for full cores |

Only `etcd_thief`, `rot`, `old_snapshot` and `forged_history` ran with the console's fix as well as the commit's.

| found by | what happened | cause, and the fix |
|---|---|---|
| `etcd_thief` | A console showed record 19 after 20, with no alarm | It read the head in the middle of a restore, and then found record 20 back. It now drops such a read |
| reading the rules | Two ways to fork | [The commit's design](commit.md#a-second-attempt-found-two-more-ways) has both, and what is left |
| the tour of the pages | A new deployment's interval 0 was `auditor_refused` | Its gate closed about 2 s before the auditor began its log. 2374d0c has the same rule. The tour now starts before its first gate, and interval 0 is fresh |

## 2027-01-08, seed 7919

The default lanes at 2bd0dbe, 14 at once, with storms of 300 s, at a load of 10 to 25 on 32 cores. Of 55, 52 were kept and `control` was caught.

| lane | what happened | since |
|---|---|---|
| `twin` | BROKEN D7, D10 and D20. Two honest hosts were cut off for flooding while the copy ran, and were still out five intervals after it had gone. It did not fork | A known issue, whose cause is not traced. The lane has left the default set |
| `control_outside` | ERROR: its planted breach of D10 was a stale record with the auditor dead, and no record is now written then | The auditor returns, and the control is caught |

## 2027-01-08, seed 41077

The first check of [the auditor's commit](../../docs/commit.md), by someone who had not written it. Only the lanes on restores, two stores, stolen keys, the commit, the auditor and the upgrade were run,
five to nine at once, with storms of 240 s. Other work kept the load between 20 and 80 on 32 cores. A lane that ended as `ERROR` for full cores was run again; a `BROKEN` one only after a fix.

| result | lanes |
|---|---|
| kept at 5105cbc | `storm_commit`, `storm_changes`, `failover`, `power_cut`, `power_cut_sqlite`, `outage`, `lost_members`, `old_snapshot`, `late_holders`, `stolen_keys`, `two_stores`, `moved_back`, `upgrade`, `upgrade_sqlite`, `upgrade_cells`, `upgrade_opened`, `upgrade_behind`. `control` was caught |
| kept at 37fb7ef | `etcd_thief`, `wrong_prefix`, `wrong_timetable`, `rot`, `auditor`, `lost_ledger`, `storm_cells` |
| kept a little earlier, and not run again | `upgrade_append` |
| BROKEN | `all_put_back`, which is M1 and forks. `lone_auditor`: a power cut in mid-clearing costs that interval (N70). `twin`: in two of three runs since its fix, an honest host was named for flooding while the copy ran (D20). It never forked |

An upgrade between two gates cost no interval, on SQLite, on etcd and in cells. One in mid-clearing cost that interval. On a ledger that was behind, the leader waited until the backup was restored.

### What it found

| found by | what happened | cause, and the fix |
|---|---|---|
| reading, then the simulator | **A fork, with every host in reach.** The coordinator and the auditor ran elsewhere, and moved back to machines that had not booted | The auditor's note was as old as its log, so it vouched, and the hosts' records were ignored. A host's later genuine record now always counts |
| the same | **One stale record from a stolen coordinator's key stopped the market for good:** agent 2²⁵ in its lists, 10⁹ homes enrolled, or generator -10¹² taken out | The auditor checked only the schedule, and nothing is withdrawn any more. It now holds each record to `record_limits.py`. Those also bound its size, figures and controls, for harms that were argued and not played |
| the same | **An ended auditor's key and a coordinator's moved a whole log's head,** to a made-up record or to interval 1,000 | `with_head` took any key that the auditor had ever had. Lesser proof now moves only a log in doubt that has no better |
| the simulator's seed 10037 | **A stop for good:** signed, never answered, the log put back, and then a power cut | The log kept only the header of the record that the auditor remembered. It now keeps it whole |
| `upgrade` | Every upgraded host crashed at its start | Its journal's drafts had entries of the kind `grants` |
| `twin` | One host was left out for ever, even once the copy was gone | Both had answered its hello, and the original dropped all that followed as forged. It now resets such a session |
| `storm_commit`, `power_cut`, `etcd_thief` | For one poll, `/api/schedule` showed an old fresh record with no reissue | A late or restored record set the console's clock back. The first fix covered only a record that was there at the console's start, and `etcd_thief` then showed the rest |
| every lane with a real home | D1: told -2 kW for a bid of -1 | The rig: its devices ignored commands, and homes now notice that |
| `lost_members` | D20: `ledger_diverged` 0.3 s after the restore | The checker: a console's health is up to two polls old. It now allows 1 s |

`etcd_thief` first expected the market to heal by itself. All three members take deleted records for damage and stop, so it now follows the runbook. That is a known issue.

### What did not fork it

675 random stories in the simulator, with one to three replicas of the auditor, in each layout. Beside restores, cuts and crashes in mid-commit, they had the log or the store put back under running nodes, boots,
pauses, clocks from a day behind to 400 days ahead, overrides, leaders that reach different replicas, and moves back to old machines. Three forked within M1, and none outside it. No device acted on a record that was not committed.
One stopped: the ledger and the log were both lost, and hosts held only excerpts of one record, so the leader asked for a backup.

By reading only: altered concentrators and hosts can't make a head up, and terms can't be used to sign twice. But only the leader asks the hosts, so a thief who leads just after the auditor's log is lost can fork it.
That is now part of M1. To close it, the auditor would have to check the hosts' signed hellos itself.

## 2027-01-06, seed 150001

Commit 70d93a2, which adds the fixes of N670 to N672 and the last of N567 to the run below. Only eight lanes, run by a developer beside other load.
`old_snapshot`, `late_holders`, `lost_ledger`, `stolen_keys`, `operations` and `boot_clock` were kept. `auditor` and `clocks` broke no promise, but ended as `ERROR` because the cores were full, so they have not passed.

## 2027-01-06, seed 130363

Commit 106c165, "Let no host vouch for a ledger that has lost its withdrawn records (N552)". All 49 default lanes and `forged`, 16 at once: 1,332 intervals and 890 faults in 18 minutes.
Other work may have run in the first two minutes, and the hypervisor took up to 16% of the cores.
**48 lanes were kept, and both controls were caught.** No breach was excused for load, and no lane was run twice. None of the 48 lost or forked a record, or was out of balance. The worst price was 0.41% from the central solver's.

`forged`, which the last run broke, was kept. With or without the terms, each forged interval was stale with `auditor_refused`, and devices held. It does not try the two ways that are left of [B15](../bugs/B15-forged-totals.md).
In `storm_gossip`, gossip once did not converge, and four intervals were cleared by the tree, as [N582](../bugs/N582-a-far-home-in-gossip.md) has it.

In 10 intervals of `limits` and one of `storm_cells`, the check could not solve the market again, since it lacked a bid. The default lanes do not aim at the open bugs, so this run does not clear them.
No other lane was run, nor were the scripts that found the last run's five faults. For those, [the promise list](../../docs/promise-list.md) keeps the earlier verdict and its commit.

## 2027-01-06, seed 104729

Commit 9e7f43c, "Put back N423's first test, as what is left of it". All 49 default lanes, 16 at once: 1,328 intervals and 840 faults in 17 minutes. After the first seconds, no other heavy work ran.
**47 lanes were kept, and both controls were caught.** No breach was excused for load, and no lane was run twice. None of the 47 lost or forked a record, or was out of balance. The worst price was 0.41% from the central solver's.

In 10 intervals of `limits`, the check could not solve the market again, since it lacked a bid. The default lanes do not aim at the open bugs, so this run does not clear them.

**Afterwards,** on the same code and seed, beside other heavy work. All but the first four also ended as `ERROR` for full cores, so their times prove little.

| lane | verdict | cause |
|---|---|---|
| `churn`, `churn_field`, `diameter`, `transcripts` | kept | All neighbours but one read none of 12,834 rows, with the auditor's seals |
| `upgrade` from 567e67d, `five_minutes`, `false_power` | broke nothing | |
| `forged` | BROKEN B1 B2 D2 | What is left of B15 |
| `boots` | BROKEN B1 D3 D5 | What is left of N14, W16 and N9 |
| `cut_files` | BROKEN B2 D2 D26 | What is left of W15 |
| `all_put_back` | BROKEN B4 B5 D14 | What is left of F2. The replaced records then also count against B7, D5 and D19 |
| `long_shortage`, `lone_auditor`, `stalled`, `alternate` | BROKEN D5; D9; B13; B8 B10 | N91, N70, N45 and P13 |
| `restarted_car` | BROKEN D3, once | It saw 0 kW before the kill and 4 kW after, so it probably looked before a slow clearing had ended. Run again, it broke nothing |

Scripts and further lanes, which are not in the repository, found five faults. Each was on unaltered programs, and all but the last were absent from a control.

| breaks | what happened | cause |
|---|---|---|
| B2, D1, D2, D24 | [N122](../bugs/N122-retired-at-the-host-first.md) was not fixed in a fleet of cells. A generator that its host had seen retired first took part at 0 kW, and the price was 300 for 50, until the leader had the directory | The host looked the agent up in its cell's arrays, by its number in the whole fleet |
| D20 | When a generator's own host was enrolled or retired across a gate, it refused an honest record, and the console raised `record_refused` | It took a generator that is neither in `left_out` nor in the record to have taken part |
| D7 | A rated home with a round trip of 600 ms was left out of 4 of 12 intervals, under 4 of 6 new leaders. Without ratings it was left out of none. One on 0.5 Mbit/s was left out of 1 of 6 | A home that is not known to be slow has no more time for the inspection's replies |
| B15, D37 | With gossip and that far home, no device could work out the price, in 10 of 10 intervals. A home on 0.5 Mbit/s was left out of 1 of 4, and with a period of 30 s of every other | Probably its late shares, which keep the ratios from converging |
| D20 | A console that woke from a pause answered a waiting request with an overdue record and no warning: once in a storm, and in 1 of 3 tries | It serves the warnings that it last worked out |

These broke nothing else: 71 kills, pauses and power cuts among 36 rated homes on their own hosts; a storm on such homes in cells, with a grid connection; a disk that hangs, at each role but the brokers in turn;
a leader's disk that answers every 4 s; a shortage with hosts of 2,500 homes under inspection; and a fleet that grew from one cell to five and shrank again.
In the last, the check also said B1, B2, D1 and D2 in two intervals, where it had counted a new host that the pass's directory lacked.

With `--cell-hosts 3`, three intervals were stale with `too_little_cover`, after one home bid beyond its rating. That seems to have left another alone in its cell, as in [N292](../bugs/N292-homes-that-sit-out-add-up.md). It was not repeated.
`make demo` worked in a new clone. The far home's delay was real for TCP, but only with BBR. A try at the five weeks of D18 was stopped, as too slow.

## 2027-01-06, seed 93017

Commit 2182190, "Say what could be tried against two neighbours that share a lie (N410)". All 49 default lanes, 16 at once: 1,329 intervals and 879 faults in 17 minutes. No other heavy work ran, but the hypervisor took up to 15% of the cores.
**45 lanes were kept, both controls were caught, and two were `BROKEN`.** No breach was excused for load, and no lane was run twice. None of the 47 lost or forked a record, or was out of balance. The worst price was 0.41% from the central solver's.

| lane | verdict | cause |
|---|---|---|
| `storm_brief_sqlite` | BROKEN D9 | What is left of [N70](../bugs/N70-lone-auditors-power-cut.md). The only auditor lost power for 1 s, just after an opening. It came back and logged that its log may be an older copy, so interval 17 was stale with `auditor_refused`, though 25 s were left. The next was fresh |
| `storm_grid` | BROKEN B7 | The check was wrong. All 16 cases are one warning in `/api/health`, that a generator was "scheduled for 87.0 kW" in interval 57. That committed record has 87.028 kW. The check did not allow for the rounding, and took it for the price of 87.36 that the stale interval 59 would have had |

The check has since been told of that rounding, and the same history is then kept. `lossy`, `outage` and `readings`, which the last run broke, were kept. S26 is still only partly fixed.

In 9 intervals of `limits`, the check could not solve the market again, since it lacked a bid. The default lanes do not aim at the open bugs, so this run does not clear them.

## 2027-01-06, seed 83003

Commit fd8d51c, "Record four lanes for open bugs, with seed 71017". All 49 default lanes, 16 at once: 1,327 intervals and 850 faults in 17 minutes. No other heavy work ran, but in one sample the hypervisor took 11% of the cores.
**44 lanes were kept, both controls were caught, and three were `BROKEN`.** No breach was excused for load, and no lane was run twice. None of the 47 lost or forked a record.

| lane | verdict | cause |
|---|---|---|
| `lossy` | BROKEN D7 | It fits what is left of [S26](../bugs/S26-lossy-links.md). In the second interval with 5% of all packets lost, a healthy host of 50 homes was given up on. The next two had everyone |
| `outage` | BROKEN B1 D1 D2 | The check was wrong about one home's bid, in one interval: see below |
| `readings` | BROKEN D1 D2 | The same |

The check knows a real home's bid only from the status that it publishes. Both lanes killed a home just after the record was sent, before it had published that gate's.
The check then took the first status after the restart, which shows the devices' present limits, for the bid. Judged again with the bid in that home's journal, both histories break nothing.
Then no interval of the 47 lanes was out of balance, and the worst price was 0.41% from the central solver's.

The check now copies each real home's saved bid. It uses that if the home is hit between a gate and its first status, and the base load in it is that gate's reading. No rule is eased.
Both lanes were run again, on a busy machine, and broke nothing; they ended as `ERROR` for full cores. All 77 saved bids that had a status equalled it.
With the statuses before each kill taken out of those histories, the old check broke D1 and D2 in `readings`, and the new one broke nothing.

In 10 intervals of `limits`, the check could not solve the market again, since it lacked a bid. The default lanes do not aim at the open bugs, so this run does not clear them.

## 2027-01-06, seed 71017

Commit 45e4bc3, "Tighten the judge's rule for holding, and the simulator's excuse for N250". All 49 default lanes, 16 at once, on an idle machine: 1,324 intervals and 902 faults in 17 minutes.
**47 lanes were kept, and both controls were caught.** No breach was excused for load, and no lane was run twice. None of the 47 lost or forked a record, or was out of balance. The worst price was 0.41% from the central solver's.

`thin`, `clocks`, `limits` and `storm_changes`, which the last run broke, were kept. Those breaches came by chance, and N133, N172 and N200 are only partly fixed.
In 14 intervals, 10 of them in `limits`, the check could not solve the market again, since it lacked a bid.

The default lanes do not aim at the open bugs, so this run does not clear them. Four lanes that do were run afterwards, on the same code and seed. They showed nothing new.

| lane | verdict | cause |
|---|---|---|
| `boots` | BROKEN B1 D3 D5 | What is left of N14, W16 and N9 |
| `cut_files` | BROKEN D2 D26 | What is left of W15: the file had no `end` line |
| `forged` | BROKEN B1 B2 D2 | What is left of B15. The forgery is now noticed with or without the terms, but devices still act |
| `restarted_car` | BROKEN D3 | What is left of N133: a setpoint of 4 kW was cut to 3.8 and to 3.6. D1 is now kept |

For the lanes that were not run, [the promise list](../../docs/promise-list.md) gives an earlier verdict and its commit.

## 2027-01-06, seed 60601

Commit b2b75f1, "Give the protocol's version, and what the later fixes cost in time". All 47 default lanes, 16 at once, on an idle machine: 1,308 intervals and 911 faults in 17 minutes.
No breach was excused for load. 41 lanes were kept, and `control_outside` was caught. None of them lost or forked a record, or was out of balance. The worst price was 0.41% from the central solver's.

| lane | verdict | cause |
|---|---|---|
| `thin` | BROKEN D7 | A home on 512 kbit/s was left out of one interval. Its reply in the recovery takes about a second on that line, and a single home gets more time only for its first reply. `thin_for_long` repeated it, in 1 of 15 |
| `clocks` | BROKEN D31 | A home's clock stepped forward between its act and the MQTT adapter's next look. The adapter took the new command to be over, and sent neither it nor a stale one. `clock_at_the_act` repeated it, in 2 of 3 |
| `limits` | BROKEN D1 | After a restart, three cars were told up to 0.7 kW off their schedule, marked fresh. The agent bids again for the rest of the interval, and cuts the setpoint to that. `restarted_car` repeated it, in 2 of 2 |
| `limits` | BROKEN D29 | The lane was wrong. It held a battery to a new reserve before the next bid |
| `storm_changes` | BROKEN D20 | Three times, `not_acted` omitted a home that had not acted and was then retired. ledger.md has come to allow that, but did not at 567e67d, so the rule stays. `retired_idle` repeated it |
| `control` | ERROR | The check was wrong. Its altered leader lacked a new argument. Mended, it was caught |

**Afterwards,** on the same code and seed, beside other heavy work. Many of these also ended as ERROR for full cores, so their times prove nothing.

- Kept: `churn`, `churn_field`, `diameter`, and the new `transcripts` and `idlers`. In `transcripts`, all neighbours but one read none of 12,857 rows, with the auditor's seals, and all neighbours read every one.
- The new `flood` broke nothing, and both flooders were named, but the cores were full both times.
- The new `five_minutes` broke nothing in four intervals at the default period, also on full cores. It was stopped by hand before a third fault, which did not fit the time limit and has been taken out.
- `make demo` and the walk-through worked in a new clone.
- [New lanes](../../tools/outside-check/README.md#lanes) showed these known bugs on real processes: F2, L1, B15, N14, W16, N9, W15, N91, P13, N70 and N45. In `all_put_back`, three records that clients had read were replaced. In `alternate`, the ledger alone gave three homes' power to the watt.
- With a period of 10 s and all clocks moved on by 28 hours, the auditor's first pages were gone. It keeps 10,000 intervals, where D18 says five weeks. That was seen once, by a script, and no lane has it.
- `limits`, mended, broke D1 again. It also broke D29 in one interval, while the cores were full: a battery was charged to 108%, and rooms passed their band by up to 0.16 degrees. The bid fits a reading that was some 4 s old, so readings probably came late.

Not run: `upgrade`. No lane shows what is left of F3, H2, H4, H11, H12, N11, N12, N20, N22, N47, N72, W17 or W22.

## 2027-01-05, seed 90210

Commit cf24141, "Let a late hold keep to the limits of any gate that has closed since". All 47 default lanes, 22 at once, with whole storms: 1,346 intervals and 836 faults in 13 minutes.
No other heavy work ran, but the hypervisor took 10 to 28% of the cores for most of it. No breach was excused for load. 40 lanes were kept, and both controls were caught.

| lane | verdict | cause |
|---|---|---|
| `storm`, `storm_sqlite` | BROKEN D1 D2 | [N38](../bugs/N38-late-hold-bids-again.md), in three intervals. Real homes showed a bid that they had not made, and the check knows their bids only by what they show |
| `storm_grid` | BROKEN B7 | The check was wrong. It took `"net_kw": 85.0`, of the committed record 24, for a leak of the price that the stale interval 29 would have had. That sum now counts as committed, and the same history is then kept |
| `limits` | BROKEN D29 | The check was wrong. 7 ms after a gate, it held a generator's running command to the ramp from that gate. The agent cut it 84 ms later. A generator now gets the 1.5 s that a battery does. Run again, it was kept |
| `greedy` | ERROR, and BROKEN D10 | The lane was wrong. Its altered leader waited for a 16th blurred opening, and N37's fix allows 13. It now takes what it can get. Run again, it had 24 prices opened in each interval, and was kept |

`upgrade` (from 567e67d), `churn`, `churn_field` and `diameter` were run afterwards, one at a time, on the same code and seed, and were kept.

No lane lost or forked a record, and no interval was out of balance. The worst price was 0.41% from the central solver's. What the run does not show:

- N14 did not come back, but only chance had shown it before.
- `storm_brief_sqlite` was kept, but it never cut the lone auditor's power before a record was countersigned. Since [H11's fix](../bugs/H11-auditor-put-back.md) that costs the interval, which the lane would call BROKEN D9.
- While an agent was frozen, a tiny battery in `limits` was charged well past full. [home.md](../../docs/home.md#when-something-goes-wrong) leaves that time to the device's own protections, so the lane excuses it.

**Afterwards,** `storm` and `storm_sqlite` ran again with that seed on 5fe313a, which has N38's first fix, beside a run of CI. N38 did not come back, but neither lane passed:

- `storm_sqlite`: BROKEN D4, which is [N18](../bugs/N18-slow-disk-fresh-too-late.md), since fixed.
- `storm`: BROKEN D20, once. A host was stopped just as record 43 was appended, and the check saw its rows for that record only once they were marked stale. So it expected the next record to name that host as not having acted.
  An independent review found that the host had acted, and that the check missed it. The fresh file itself was not kept, so this is inferred:
  - The stale rows had record 43's new setpoints. A record that comes too late leaves the old ones, so these had been offered as fresh. The mark of a stop waits for that offer to end, and the host logged no failure.
  - The other hosts wrote their fresh rows 168 to 170 ms after the gate, and this one its stale rows at 181 ms. The check sleeps 15 ms between looks.
  - A host says that it acted, also after a restart, only once its equipment has taken the rows. `test_a_host_that_stops_is_said_to_have_acted_only_if_...`, among W13's tests, shows both sides.

  So `not_acted` does not name a host that acted and stopped a moment later, though a gateway may then see only the stale rows, with the same setpoints. The check's rule is unchanged, and can raise this false alarm again.

## 2027-01-05, seed 4177

Commit c96a34d, on an idle machine, with whole storms. Of 39 lanes, 34 were kept and both controls were caught. That includes every lane that seed 29 had put down to load.

| lane | verdict | cause |
|---|---|---|
| `storm_commit` | BROKEN B1 | N14: after a host's disk was rolled back, the setpoints of interval 20 were 8.8 kW out, of 58 |
| `storm_grid` | ERROR, and BROKEN B1 | N14 again: 61 kW out, of 428. The error was the check's: its meter gave up at a 424, which means "send it again" |
| `shortage` | BROKEN D2 | The lane was wrong: with this seed, batteries covered the gap in all three intervals. Its market is now short with any seed |

Comparing the check's rules with those of 567e67d showed two that had been eased. `shortage` asked for one shortage in place of three, and a set that grew was only noted. Both are as strict as at first again.
The second had hidden a broken promise, [N37](../bugs/N37-auditor-allows-more-than-promised.md).

## 2027-01-05, seed 29

Commit: "Give up the lead sooner when the auditor is silent, and plant the missing certificate in both its places".

**This was not a clean run.** The hypervisor took 45 to 65% of the machine's 32 cores throughout. A first try, with 21 lanes at once, was stopped after five minutes:
all eight lanes that had ended were `ERROR`, for full cores, and `boot_clock` had also lost a calm interval. The second ran 10 to 15 at once, **with storms of 240 s and not 540**.
Three of its storms were stopped while they were starting, and begun again. Other work shared the machine for the lanes that ended last.

Kept (21): `storm`, `storm_sqlite`, `storm_commit`, `storm_changes`, `failover`, `power_cut`, `power_cut_sqlite`, `lossy`, `clocks`, `lost_members`, `outage`, `boot_clock`, `auditor`, `late_holders`, `bad_files`, `thin`, `lost_ledger`, `old_snapshot`, `hold_limits`, `hold_full_disk`, `hold_power_cut`.

| lane | verdict | cause |
|---|---|---|
| `storm_gossip` | ERROR | The cores were full |
| `storm_clocks` | BROKEN D10 D6 | D6 is S10. D10 is probably load: one stale interval, where those around it took 5 to 7 s of their 8 |
| `storm_big` | ERROR | The cores were full |
| `storm_brief` | ERROR, and BROKEN D9 | The cores were full. Probably load: restarting everything took over a minute |
| `storm_brief_sqlite` | BROKEN D9 | N7 |
| `storm_cells` | BROKEN D10 | Probably load: a whole restart on full cores, with seconds for each append. It had not recovered after 60 s |
| `storm_grid` | BROKEN D10 | Probably load: one calm interval was stale, and it had not recovered 60 s after its last storm, on full cores |
| `operations` | BROKEN D24 | One interval is N8. Two more were lost while the cores were full |
| `vote` | ERROR | The cores were full |
| `two_brokers` | ERROR | The cores were full |
| `wrong_prefix` | BROKEN D11 | Probably load: one stale interval, and no recovery within 45 s, on full cores. It was kept with seed 1 |
| `wrong_timetable` | ERROR, and BROKEN D11 | The cores were full. Probably load: it was kept with seed 1 |
| `weak` | ERROR, and BROKEN B13 | The cores were full. Probably load: it took 8.6 s, against 1.8 s with seed 1 |
| `shortage` | BROKEN D2 | The lane was wrong: with this seed one interval was 3.8 kW in surplus at the cap, and rightly fresh. It is mended, and was not run again |
| `slow_consumer` | ERROR | The cores were full |
| `control` | ERROR | The cores were full. Its planted breach was caught |
| `control_outside` | ERROR | The cores were full. So its breaches of D7 and D10 were excused, and the other six caught |
| `access` | ERROR | The cores were full |

No lane lost or forked a record, or showed a wrong price or setpoint. "Probably load" is not a pass: run those lanes again on an idle machine.
N7 has since been fixed, and the product has changed in other ways too. To repeat it with whole storms, which should take about 15 minutes on 32 idle cores:

    SEED=29 tools/outside-check/run.py . OUT

### What it found

| | promise | what happened | cause |
|---|---|---|---|
| S10 | D6 | The clocks of the auditor and of one standby were set 45 s ahead. The standby took the lead, and during interval 11 committed stale records for 12 to 15. Every host's clock was right | What is left of [S10](../bugs/S10-wrong-clocks-use-up-the-future.md): two machines outvote all the hosts |
| N7 | D9 | On SQLite, the coordinator lost power just after the first exact opening. It was back with over 15 s to spare, and the interval was `auditor_refused` | The sealed totals are written without a sync (`ledger/sqlite.py`), and no other pass may be opened |
| N8 | D24 | A coordinator's old key was revoked 0.3 s into a clearing. The leader was back 5.5 s later, and missed the deadline of 8 s | [H2](../bugs/H2-revoked-leader.md)'s fix restarts all three members' etcd at once, even for a routine change of key |

## Earlier that day, seed 1

Single lanes, on a busy machine, while the check was being adapted.

| lane | before the fix | since |
|---|---|---|
| `old_snapshot`, `late_holders`, `wrong_prefix`, `wrong_timetable` | BROKEN: F1, F2, F3 and F4 | kept: the first two with seed 29, the others with seed 1 |
| `hold_limits`, `hold_full_disk` | BROKEN D5: W12, W13 | kept |
| `operations` | BROKEN D24: restarting the brokers in turn cost an interval ([S24](../bugs/S24-left-out-after-brokers-restart.md)) | kept with seed 1 |
| `storm_changes` | BROKEN D20: [N6](../bugs/N6-new-key-in-an-old-pass.md) | kept with seed 29 |
| `auditor` | BROKEN D11: the lead moved 7 s after the gate ([S12](../bugs/S12-leader-without-auditor.md)) | kept with seed 29 |

`control` and `control_outside` were caught. `weak`, `slow_consumer`, `vote`, `two_brokers` and `shortage` were kept, as were `storm_cells`, `storm_grid`, `storm_gossip` and `storm_big` with storms of 60 to 100 s.
