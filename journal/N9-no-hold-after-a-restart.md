# N9: a host that restarts in an outage may not hold

Status: open

**How it showed.** With no records coming, a host that restarted gave its devices no setpoint, where they should hold for 12 intervals. It came with the fix of [W16](W16-old-and-lost-disks.md), which is kept: a generator that goes back to an older setpoint is worse.

**Cause.** A host that has just started takes its journal for an old copy, unless that shows every gate. Of three cases, only the first can't be helped:
- It was down across a gate, and no leader is in reach. Its disk is then just like an old one.
- The same, with a leader in reach whose ledger is down. The leader sends nothing to a host that is up to date, so the doubt stays. Still to try: an empty `Commit` that says so.
- It restarts twice, with a gate in between, and misses none. After the first start its clock is unconfirmed, so it saves no bids, and the journal seems to lack that gate. Still to try: save a mark of the gate alone.

**Test.** `tests/findings/test_w16_old_and_lost_disks.py`: `restarts_in_an_outage_holds_on`, which is expected to fail.
