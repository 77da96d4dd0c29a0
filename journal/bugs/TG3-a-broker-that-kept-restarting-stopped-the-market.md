# TG3: a broker that kept restarting stopped the market

Status: fixed

**Found by** an independent test of the rule of doubt on real processes, before its release.

**How it showed.** One broker of a pair was up for 6 s and down for 4 s, again and again. With one home dead, every interval was stale.

**Cause.** Each return made the route unsound for a while, and no absence was long enough to write the broker off. So no host aged.

**Fix.** A broker whose returns have followed each other for 30 s is written off, until it has been steady for as long.

**Test.** `test_a_broker_that_keeps_restarting_is_written_off_if_the_other_is_steady`.
