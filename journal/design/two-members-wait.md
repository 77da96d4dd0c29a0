# Two members wait for the third, or for a person

This replaces [two-of-three](two-of-three.md).

## The problem

Two etcd members went on by themselves when their logs agreed. A disk that is put back to a copy from the moment at which the other member stopped agrees too.
The ledger gets such records back from its witnesses, but the auditor's log has none, so it lost entries. The rule is now that two may start alone only where they can tell that they hold all that was confirmed.

## Options

| option | verdict |
|---|---|
| Trust a member whose supervisor has run throughout | Its own disk is true, but it may have been cut off while the other two went on. It can't tell, so it is no proof |
| Take a long-lost member out of Raft's membership, so that every write needs both others | One true disk is then proof, and restarts would need nobody. But every pause of 10 s would cost a member a whole new copy, a founding would have to void the proof first, and a site that is lost in the blackout itself still needs a person. It was not built |
| Start the lost member empty, as before 0.4.0 | It needs a machine at the lost address, which a lost site does not have |
| **Wait, and let an operator say that neither disk is a copy** | Chosen. Only a person knows that |

The override is a file that names one wait of one supervisor. So it holds once, and a copy of a disk that has the file does nothing.

With a person's word, the two logs need no longer be equally long: two true disks hold every confirmed write, and Raft elects the longer log. That also covers members that a UPS stopped in turn.
They must still be of one cluster, since an abandoned founder's log is a cluster of one and would serve alone. So they must end in one term, or have the same last change of members.

Our first version of the command returned as soon as the member said `serving`. A member goes on saying that for a few seconds after its partner has died, so the command did nothing. It now reads through the quorum.

## What it costs

While one member is lost, every blackout, and every restart of either other member, stops that etcd until somebody runs the override. That took 13 s unaided.
On one machine, the members served about 1 s after the command. A member that has lost its quorum first takes 10 s to stop its etcd.
A member of 0.4.0 never resumes with one of this release, since the field that it compares is gone.
