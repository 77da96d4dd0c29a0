# N837: `settle` dropped an ended chain's last interval

Status: fixed

**Found by** an independent test of events and pay, on real processes.

**How it showed.** A home was paid for 6 of 11 intervals, and had followed 7 of 12.

**Cause.** An interval counted only once the next record had said who acted.

**Fix.** An ended chain's last interval counts, for all who took part, as wherever nobody knows who acted.

**Test.** `test_an_ended_chains_last_interval_counts`.
