# A stock machine

## No node started on Debian 12's Python

All our tests ran on Python 3.11.7. On Debian's own 3.11.2, `set_ecdh_curve("X25519")` raises. That call only saves
time, where a system prefers a slower curve ([links.md](links.md)). But its error was caught together with those of
the key files, so the message blamed them, and the node's kept copy of its key was renamed `.damaged`.

- **Ask for P-256**, which every Python can name. A context that names a curve takes no other, so such a node could
  not link to one that names X25519.
- **Go on with the system's choice if the call fails.** Chosen. OpenSSL's own first choice is X25519 anyway.

The renaming had other causes too: a wrong `number` in the config, another deployment's `authority.crt`, or a file
with the wrong owner. Sorting errors into the key's and the rest would miss the next one. So a kept key is set aside only
if it can be opened, and the same code has just accepted the key that the node was given.

## etcd 3.5 was refused

A ledger member reads etcd's log to rank the disks, and appends one frame to it before a founding
([why](etcd-data-loss.md)). So it refused every etcd but 3.4, and Debian 13 has 3.5. Joining, removing and verifying
members already use etcd's public interface. Could the founding too? All three members were killed just after the 50th
confirmed record, and the most complete disk was brought back alone. Three tries each
([raw](../../benchmarks/results/etcd-versions.txt)):

| records kept, of 50 | 3.4.23 | 3.5.16 |
|---|---|---|
| `etcdctl snapshot restore` of its database | 42 to 48 | 46 to 49 |
| `--force-new-cluster` | 49 | 49 |
| `--force-new-cluster`, if one more record was written first | 50 | 50 |
| our frame, then `--force-new-cluster` | 50 | 50 |

The third row suggests a public way: write everything twice, and confirm only after the second. It fell on paper.
A follower or a console can read a record between the two writes, and a founding could then drop it. And that
measurement still ranked the disks by reading their logs: etcd answers nothing until it runs, and a member that runs alone
cuts its log. Restarting members on their own disks is public too, but needs two of them, and the tests demand recovery from one.

So the log is still read and appended to. I expected 3.5 to need new code, and it needed none: the tests of etcd and the
ledger pass unchanged. The fault campaign on 3.5.16 (three seeds: 130 kills, 28 pauses, 12 wiped and 10 rolled-back disks)
lost none of 3,512 records. Later series stay refused until they have been through the same.

An upgrade from 3.4, one member at a time or all at once, keeps the ledger whole. A power cut in the middle can stop it:
a founder on 3.5 is a cluster of one, which etcd raises to 3.5, and then refuses members on 3.4. That costs time
and no record, and ends when the upgrade is finished, so it is in [the docs](../../docs/ledger.md#running-the-three-members) and has no code.

## Keeping it so

`.ci/run` runs the demo on `/usr/bin/python3`. `tools/check-on-debian.sh trixie FOLDER` builds a minimal Debian 13, and runs the
demo, the walk-through and the tests of etcd and the ledger there. It needs root and debootstrap, so it is run by hand.
