# Signing what is posted beside the ledger

## The problem

Prices, controls and readings in the store had only a CRC, and the coordinators' notices had a digest or nothing. So etcd's list of revoked keys was their only guard, and three known issues were ways round that list: a key that all coordinators share ([H2](../bugs/H2-revoked-leader.md)), new members with an old list ([N360](../bugs/N360-revoked-on-a-new-cluster.md)), and a certificate that a restored authority had forgotten ([N190](../bugs/N190-revoke-misses-a-new-key.md)). Each had an xfail test that asked etcd to know what it had never been told. In N360 a thief's price was cleared with no warning.

What the leader reads from its store: `grid` (prices, orders, the reading), `notice` (the election), `sealed_totals` and `override`. Consoles also read `acknowledged`. Records carry their own signatures. The keys `leader` and `head` are unsigned, and harming them only stops the market.

## Options

| option | why not, or why |
|---|---|
| Short-lived credentials to etcd | They put the authority on line, and narrow the window without closing it |
| Sign the one blob of prices, orders and reading | Every reading rewrites the blob. So an honest coordinator would sign a stolen key's price within seconds, and revoking that key would void nothing. And revoking whoever wrote last would void everybody's posts |
| One blob, with a list of the keys that contributed | The thief writes that list too |
| **Sign each post, and never rewrite one** | Chosen. What is in force is a pure function of the set, so two sets merge by union, and a restore needs no key |

A signature does not stop deletion or replay. A counter in the store can be put back with it, so only memory outside the store helps. Each coordinator therefore keeps the set in its `data_dir`, goes by the union, and writes back what the store lacks. That one rule replaced the merging of backups (`with_backup`, a backup's own limit on orders, the check for an old chain's posts) and the rule that new members need a list of revoked keys from the last day.

Posts are ordered by their signer's clock, raised above every post that it knows of. A pure counter was rejected: a coordinator that has lost both the store and its copy would start again at 1, and its confirmed prices would lose to older ones.

## Details that were decided

- **A post carries its certificate,** and not just a key's number. A coordinator can have a new key before the leader has the directory that lists it. It also lets a revocation by date catch a forgotten certificate.
- **A routine change of key ends the old key too.** That would have voided the day's prices at every renewal. So the copy notes which posts this machine took itself, and those are signed again. A thief's under the same key are not.
- **Adoption goes by `data_dir`:** it has a directory from an earlier run, and no copy yet. A flag in the store could be set by the thief. A command could be forgotten. Adopted posts rank below every signed one. A coordinator that is upgraded late, or put back to a copy from before the upgrade, still adopts once.
- **A backup of etcd leaves unsigned posts out.** A restore signs those of an old backup, so a thief's could otherwise have been signed that way.
- **An override stands for five minutes.** A restarted leader has no memory by which to know an old one.

## A wrong guess

An unreadable `notice` seemed harmless, since the leader posts another. But a revoked leader that has not heard so keeps its lease, and its notices are now unreadable. A follower made no offer without a notice, so the market stopped. The test with a shared key on a real etcd found it. An unreadable notice now counts as a reach of nothing.

## Cost

In one process, on SQLite, on a 32-core machine that other work had filled. Medians of 20.

| waiting | stored | posting a reading | the leader's read at a gate |
|---|---|---|---|
| 24 prices, 10 orders | 1.7 kB | 8 to 21 ms | 0.5 ms |
| 2,000 prices in two posts, 100 orders | 22 kB | 35 ms | 8 ms |
| 1,990 prices, each posted alone | 159 kB | 98 ms | 23 ms |

The last row was 258 and 149 ms at first, when each post looked for a new directory and the series was folded twice.

## What is left

A thief can stop the market, as a failing disk can. A post through another coordinator's console can be suppressed until the leader has seen it once, and a thief that deletes faster than coordinators put back can keep that up. Brokers and etcd still go by serial numbers, so a forgotten certificate's holder can connect to them.
