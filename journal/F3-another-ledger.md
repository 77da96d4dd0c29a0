# F3: a standby on another ledger leads beside the true leader

Status: partly fixed. Two stores that configs spell alike still fork the ledger.

**How it showed.** A standby's `prefix` lacked its last slash. It found an empty ledger with no leader, healed it from the hosts, and led. Devices followed records that the true ledger lacks.
A move to a new etcd cluster did the same, since `enroll coordinator` went on writing the old endpoints.

**Cause.** The lease that keeps out a second leader is in the store, and nothing said which store is the deployment's.

**Fix.** The directory lists the ledger's kind, endpoints and prefix, and a coordinator whose config differs ends with exit code 2 before it opens any store. New configs are written from the directory.
`hushgrid enroll DIR chain` moves the ledger. A coordinator's signature names the place that it was made for, and one for an earlier place counts only up to the last gate before the move.
So a coordinator that was forgotten, with the old directory and the old cluster, moves no device whose host has the new directory. What a host has followed before that stays good: see [N1](N1-move-takes-back-a-record.md).

**Test.** `tests/findings/test_f3_f4_f5_the_chain.py`: `another_ledger`, `mistyped_coordinator`, `after_a_move`, `ledger_moves` and `newest_records_behind`.

**Not done, and why.** A name kept in the store can't do this. A lost ledger must be healed unaided, so an empty store has to be given the name, and a mistyped one is empty too.

**What is left.** An independent attack forked the ledger twice on real processes. A SQLite coordinator's address was moved to a live copy of it and back: the two
ledgers differed from that interval on, and hosts were refused as on another chain. And before the chain was listed, a standby with another prefix healed its store and led beside the leader; devices followed the standby.
One name that leads to two clusters is the same case, and `another_store` shows it in the simulator, expected to fail. A copy that hosts could not reach wrote nothing.
An auditor replica with a mistyped `[log]` prefix forked nothing, through three failovers and a lost ledger.
Still to try: a leader that has just healed its store could sit out one interval, and stand down if the hosts get a record from another. That would not help two stores that start empty together.

**Cost.** Every coordinator must spell the endpoints alike, and a change of them takes the authority. A SQLite ledger's path is not signed: it has one coordinator, for which a wrong path is a lost ledger.
