# N998: the test of a hostile broker failed now and then

Status: fixed

**How it showed.** One full run had no device act for 15 minutes. Of 41 repeats, one did so too, and two saw no replay.

**Cause.** Both were in the test's own broker. A misdeed that fell on a beacon, whose subject has four words, ended its reader of the coordinator. And a short run could draw no replay that reached a host.

**Fix.** It takes such subjects. Beside its random misdeeds, it forges and repeats one message on each path. The test is unchanged.

**Test.** `test_a_broker_that_reads_replays_and_rewrites_learns_nothing_and_causes_no_wrong_answer`.
