# Two members go on without the third

This is superseded by [two-members-wait](two-members-wait.md).

## The problem

A member of `hushgrid ledger member` never trusted its own disk after a restart, since [an old disk looks like any other](etcd-data-loss.md).
It joined through a quorum of the others, or waited for all three. So a site that was lost for good stopped the market at the next blackout,
or at the next restart of either survivor, until a person started an empty member at the lost address.

## What two members can know

Every confirmed write is on two disks, so any two true disks hold them all. The only question is whether both are true.

| the two logs | what may have happened | so |
|---|---|---|
| each holds all that the other notes as committed | They stopped together, or the third was lost first and they then wrote in step | They go on |
| one lacks entries that the other notes as committed | It was away for a while. Or it is old, and the other was away too, at another time | They wait |

In the second row the longer log is usually whole. But a member that was away, beside a disk that was put back to a later moment, looks just the same.

The first row has such a twin too: a copy made within one write of the other member's stop, and put back while the third is out of reach.
A backup that is taken during a blackout is one, if the other member stays down while the market goes on. No rule that lets two members
start can tell those apart. Three things limit the harm. A new leader restores records from the auditor and the hosts, and posts from their copies.
The auditor's replicas doubt a log whose members have restarted. And the third member keeps a disk with records that it has verified and they lack.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Found a new cluster on the longer log, as three members do | A founder is a cluster of one, and its rank rises with the clock. With three possible pairs, an abandoned founding could outrank the pair that really served |
| Take a lost member out of the cluster, so that every write needs both survivors | One true disk is then proof, with no twin. But it does nothing for a site that is lost in the blackout itself |
| Require equal logs | A member that leads goes on logging for a moment after its quorum has gone, so a restart of its partner would often fail that test |
| Write a heartbeat, to shorten the twin's moment | Sites that lose power a second apart would then wait too, and the backup during a blackout remains |
| **Both start etcd on their own disks, as the members that they were** | Raft decides the rest, and a third that was only cut off follows by itself |

They first wait 10 s for the third, since three disks need no trust. A member that still runs, with no quorum for as long, stops its etcd so that the logs can be compared.

On processes, `benchmarks.field --kill blackout` with 5,000 homes had both etcds serving 12.7 s after the blackout, and that interval was fresh after 34 s.
Of ten runs of `tests/etcd/test_lost_member.py`, two timed out as three members healed, while the machine was so starved that their status calls took over a second.
Members then take each other to be out of reach, and stop their etcd more often than they did.

## What it changed for a founding

A founding no longer shuts out every other start, so three things were added.

- A pair moves on to the clock's term, as a founder does. So it outranks a founder that died before anybody joined it.
- That clock is read before the look at the others, or a founder that was paused in between would outrank the pair.
- A founder opens the clients' port only once its own cluster has three members and a quorum. That the others serve is no longer proof.
