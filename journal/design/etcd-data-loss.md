# etcd forgets, when a member does

## The problem

Raft's promise rests on each member remembering what it acknowledged. Machines get replaced and snapshots get
restored, and an old disk looks like any other. `python -m benchmarks.ledger.etcd_data_loss` writes 50 records, of
which one member misses 40. The other two go down, and one of them returns with a bad disk. Six tries each, on
etcd 3.4.23:

| | plain etcd | `hushgrid ledger member` |
|---|---|---|
| empty disk, the complete member still down | served 10 of 50, every time | no answer |
| ... and after the complete member is back | 10 of 50 five times, no answer once | 50 of 50 |
| old disk, the complete member still down | served 10 of 50, every time | no answer |
| ... and after the complete member is back | 10 of 50, every time | 50 of 50 |
| all killed just after the 50th record | 49 of 50 every time, by `--force-new-cluster` | 50 of 50 |

The complete member's return does not help plain etcd: the other two have moved to a later term, and it is
made to follow them.

## Options

Only the last was built; the others fell on paper.

- **Detect a bad disk.** Any marker on the disk is rolled back with it.
- **Remove and re-add after every restart, and nothing more.** It needs a quorum of the others, so the cluster
  never returns from a power cut.
- **After a power cut, start all three on their disks.** Any two elect a leader, and they may be the wrong two.
- **Remove and re-add if the others have a quorum. Otherwise wait for all three, and found the cluster again on
  the most complete log.** The supervisors only read each other's status. They vote on nothing: either Raft
  decides, or all three are present. The argument is at the top of `hushgrid_etcd/rules.py`.

## Details that decide it

- **`--force-new-cluster` loses a confirmed write** (the table's last row). It keeps only entries that the disk
  marks as committed, and that mark is synced with the *next* write. So the supervisor reads the log itself,
  ranks disks by Raft's own order of last term and index, and appends the mark before founding. This ties us to
  the format of etcd's log; the test that kills all members fails without it.
  [etcd's public ways](stock-machine.md#etcd-35-was-refused) were tried.
- **A cluster of one confirms writes on one disk.** So a founder listens on a port that clients don't know. That
  port was at first a random one, which no firewall would have let through.
- **Two founders.** An invitation names one particular wait of one member, and a founder looks twice.
- **A crash in mid-rejoin.** The old data stays until the new has caught up, and both are ranked. A half-copied
  log can win, and may end before its owner's admission, so a founder always sets its own peer URL.

## Evidence

`python -m benchmarks.ledger.etcd_campaign` aims bursts of faults at rejoins and foundings, under two competing writers.
Eight seeds: 865 kills, 253 pauses, 65 wiped disks and 87 rolled-back disks. None of 25,047
records was lost or forked. The cluster always healed by itself: within 9 s on a lightly loaded machine and 15 s on an
overloaded one. A member on a full disk dropped out, and was serving 3 s after there was space.

Those are SIGKILLs. A real power cut also drops the page cache, which this campaign does not do.

## The price

Every restart copies the whole ledger (times in [docs/ledger.md](../../docs/ledger.md)). And while one member is away,
a restart of a second stopped the ledger until the first was back or replaced. [Two that agree now go on](two-of-three.md).

A disk that is altered, and not lost or old, has [a page of its own](ledger-damage.md).

## What a member copies, and what it deletes

A member copies only a replica that has just been verified, and that holds every record which the member itself
had verified. It deletes its former replica only once the new one has passed the same test. It never deletes one
that it found damaged, or on which etcd crashed. A replica that was damaged while its member was down, and is
never started again, is replaced without a report.

A flipped bit in the key `leader` makes one member miss later appends. Coordinators turn away from it at once,
but a console may show its old head until the member's scrub notices.
