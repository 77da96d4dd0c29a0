# Breaking the real cluster

The simulator replaces sockets, disks, clocks and etcd with models. The campaign is for what the models leave
out, and it was written by reading the promises, not by extending the simulator. How it works and its figures
are in [docs/fault-testing.md](../../docs/fault-testing.md).

## Partitions without privilege

It has to run in `make test`, on anyone's machine. Of these, only the last was built, so there are no figures
to compare.

| way | why not |
|---|---|
| firewall rules or network namespaces | They need root, or user namespaces, which containers often refuse |
| a TCP proxy on every link | The proxy answers keepalives, so the nodes' own way of noticing a dead link would never run. It would also carry all the traffic |
| dropping messages in a wrapped `World` | It makes gaps that TCP can't, and does not reach etcd |
| `IP_TTL` and `IP_MINTTL` on each socket | Chosen. The kernel really drops the packets, either way, and any user may set both |

etcd's sockets are not ours to set, so Raft traffic does go through a relay. The whole suite was run with every
capability dropped, to be sure that none is needed.

## What it found

No campaign on the unchanged system showed a wrong price, or a lost, forked or uncommitted record. The five
faults below cost availability or control. Random storms found none of them. Three came from reading the code
for what a rule should catch and aiming a blow there, one from the long run, and one from following the runbook.

**A leader with a fast clock used up the future.** The hosts outvote a leader's wrong clock, but only connected
hosts voted, and a tie went to the leader. With its clock an hour ahead and most hosts down, it wrote stale
records for intervals that had not begun. Records are final, so nothing could have cleared for that hour. Now
hosts that have gone keep their last vote, carried forward on the monotonic clock, and a tie goes to the
earlier time. A leader that is late can catch up, and one that is early can't go back.

**A host with a fast clock gave up at once.** It judged deadlines by its own wall clock, so 2 s after each
record it took all the intervals of the next hour for missed. That is enough to expire every setpoint, while
the market goes on counting on those homes. `hushgrid check` can't see this, as such acts have no record and are
in no journal. It is the reason to log every call to the equipment. A host now holds its clock against the
times in the records that it was waiting for.

**A leader that no host could reach kept the lead.** It still reached the ledger, so it refused interval after
interval while a healthy coordinator stood by. The first remedy covered only a leader with no host at all:
[handing over](handing-over.md) has the present one.

**Memory doubled in one step.** In the first run of 3,000 intervals the hosts went from 1,026 MB to 1,869 MB
between two samples, and stayed there. It was no leak. A few intervals near 2,266 had needed ladders of up to
644 probes, and nodes keep what they free, for speed. They now trim the heap when it is over its usual size.
In a second run they stayed between 904 and 979 MB. Whether that run met as long a ladder was not looked at:
`tests/system/test_memory.py` is what shows the trim.

**A fork was invisible.** The message for it was set only if the host had exactly as many records as the
ledger, and the wait for the next gate cleared it. A forked host that was behind showed as merely slow, for
ever, and was invited to every interval. The leader now compares hashes when it catches a host up, and keeps
saying so.

## Why our campaigns missed what outsiders found

At commit fec1eb0, 10,000 simulator seeds and every campaign were clean. Outside testers then broke promises 3, 4
and 5. More seeds would not have helped: we had injected the faults that we had designed for, and judged by
rules that shared the design's blind spots.

| what outsiders did | why we never saw it | now |
|---|---|---|
| flipped a bit | Our disks were lost, old or full, but never wrong | `damage`, and the rule `damage_reported` |
| lost a `Commit` | Loss applied only between neighbours. A cut ended in a new link, whose greeting repaired everything | `control_loss` and `late` in every campaign |
| stopped the ledger at the commit | The commit takes milliseconds, and our blows came at random times. They lasted at most 11 s, against a usual deadline of 240 s. No rule asked how old a record was, so a hit would have passed | `outage`, and `never_late` |
| ran a home that hangs or lies | Every node was honest or dead | `misbehave`, and `fresh_if_harmless` |
| rotated a key | Keys never changed in a campaign | `rotate` |

With the hosts' check of a record's age taken out, one of the two outages in `test_aimed.py` breaks `never_late`
on all four hosts.

The new kinds found three things, all about new directories. Damage, outages and misdeeds broke no rule.

**A quick rotation made an interval stale** (seed 303). Renewal and revocation are two directories. A host keeps
its newest two, and a clearing kept the one that it began with. So hosts refused it for 40 passes and 44 s, and it
ended as `too_few_homes`. Keeping more on the host would not help one that restarts. The leader now starts the interval again,
as after a takeover, when it has a newer directory and a host refuses the old one.

**A host that found a new directory first was left out for good.** The leader counted a host as ready once it had
*sent* it the directory, and sent none to a host that said it had it. `test_enrolment.py` met this once: two of six hosts
missed all 33 remaining intervals, and no log had a warning.

**A revocation resets every link to that coordinator** (seed 305). A clearing at that moment went on without one or two of
12 hosts. We first excused hosts for 2 s in the judge, which only hid it. Now, for 2 s after a new directory, a pass that loses a link
is dropped before its total is taken, and the next waits for the host to dial again.

## Where the judge was wrong

Four findings were the judge's own mistakes. Each was traced through the history before its rule was changed.

- Seed 3: hosts marked interval 0 stale after acting on its record. They had been rolled back to before it, and
  could not know. Acting on an older *record* is still never excused.
- Seed 5: setpoints "expired too soon" after a wipe. The host had acted in the 40 ms between the blow being
  noted and the kill landing, so the wipe was put before the wrong act.
- Seed 13: two hosts held a setpoint that was not their last. Each had been killed while its disk was full, and
  went back to the last one that it had been able to save. Nothing better is possible, so the judge now allows
  that, for those two faults together and no others.
- An empty ledger was read as interval -1, and so as a record ahead of its gate, when a slow machine started late.

## Noticed and left

- A wiped host loses its saved bids. If its homes took part in the interval under way, they get no setpoint until
  the next one. Equipment that does not keep its last one goes to its default, although the record counts it in.
- A host that reaches the leader but none of its neighbours holds an interval up for over 6 s before it is
  dropped. With a 3 s deadline, every such interval was stale.
- With back-to-back intervals and every host's disk full, the leader refuses each after three passes, without
  waiting for the deadline.
- A host whose forked chain is longer than the ledger's stops all clearing, by design: it looks just like a ledger
  that has lost records. This case was read from the code, and not run.
