# H8, third part: one home's 50,000 rows dropped its whole host

Status: fixed

**How it showed.** Every row is worked out at every probe, so the host answered too late and all its homes were left out.

**Cause.** Nothing limited the rows of a bid.

**Fix.** A bid of over 1,024 rows is refused at the gate, and leaves out only its agent. A scenario that has one is refused. With only that, 300,000 rows in `bids.csv` still outlasted the 2 s that a short period gives
for reading, so the gateway now parses no more of such a bid than shows it.

**Test.** `tests/services/test_unsealed_bids.py`: `too_many_rows`, `no_more_of_such_a_bid`.

**Cost.** Format: the limit. A gateway must still keep its file under 512 MiB.
