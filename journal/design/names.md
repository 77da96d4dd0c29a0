# No look-up of a name is on a clearing's path

## The problem

The C library waits 5 s for a dead name server before it asks the second. Each of our dials looked its name up within a shorter limit. So the lead
changed every 5 s, a host needed 23 s to change brokers, `enroll` reached nobody, and a ledger member that restarted stayed out.

## Options

| | |
|---|---|
| Longer limits on dials | Every real failure would be found that much later |
| `RES_OPTIONS=timeout:1` in every process | A look-up still costs a second, and a home on a full line may never get an answer in time. Only etcd gets it, since its dials are not ours |
| Addresses in the directory | A replaced machine would need a new directory |
| Always the last answer, with a new look-up behind it | A broker that moved last week would cost a failover one wasted dial |
| **A new look-up, and the last answer if that takes over 0.1 s** | Chosen: `system/lookups.py`. Nodes look up their other broker and every ledger member as they start |

With the first of two name servers dead, in a network of its own, one run each. The first column is from the bug reports:

| | before | after |
|---|---|---|
| a site's ledger member is lost too | the market stopped | 5 of 5 intervals fresh, and no change of leader |
| a host's broker is killed | it moved in 23 s | 0.2 s |
| a member restarts, with Debian's etcd | not back in 150 s | back in 18 s |
| `enroll revoke` | reached no node | reached all |

An etcd that is linked statically ignores that variable, so the manual asks for the same option in `resolv.conf`. We did not try such a build.
