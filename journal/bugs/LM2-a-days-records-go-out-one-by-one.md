# LM2: after a day's outage, the missed records go out one by one

Status: open

**Found by** an independent test of the limits on real processes, from a lead of an earlier one.

**How it showed.** At 34d21b08 a market began 288 intervals late. With 5,000 homes of the swarm on two cores, each stale record took 2 s. The run was stopped after 104 of them,
and all would have taken ten minutes. The next feasible interval should be fresh within 30 s.

With 600 emulated homes on those cores the records took a minute, but the homes fell behind. The concentrators sent each 2 MB, and the next interval was stale at its deadline.
With the concentrators stopped, the same records took about 30 s. 2,000 homes then needed 0.3 MB each, and all were in the next price.

**Cause.** The leader broadcasts each missed record to every host, and waits up to `takeover_s` for the cells (`Leader._deliver`). At that commit every host also prepared for each of those intervals.
And a batch of 64 records for a host that fell behind was repeated from 0.15 s on, while it was still busy with the first copy. b61d11c4 has since changed the repeats, but this case was not run again.

**What could fix it.** Broadcast no record whose successor is past its deadline too, and let the hosts catch up in batches. Every host is then behind at the first live gate,
so it must be shown that none is left out.

**Test.** `test_a_home_gets_the_records_of_a_long_outage_in_batches`, which is expected to fail.
