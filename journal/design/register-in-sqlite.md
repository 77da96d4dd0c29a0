# The register in SQLite

## The problem

The register was one JSON file with one directory in it, and each change rewrote both. [At 400,000 homes](authority-package.md) a join took 9.8 s and wrote 232 MB.
A study at 4,000,000 gave 227 s, where `hushgrid join` waits 60. A prototype with a row for each home and a roll for each cell took 6 ms.
The target was a join in 2 s among 2,000,000 homes, a hundred a second, at no more cost than among 4,000.

## The rolls are the register

| option | for | against |
|---|---|---|
| A row for each host and agent, from which rolls are made, as in the prototype | plain SQL | Each join reads 2,500 rows. Every row needs a checksum, or a flipped rating gets signed. `recover` must turn rolls back into rows |
| The whole directory in memory, saved as differences | least change | Each command loads the fleet, and only one process can have it |
| **The signed parts themselves, stored by hash** | Damage shows by the signature. `recover` and `migrate` both come down to "go on from this directory" | A change rewrites a cell's roll and keys, about 140 kB |

Only the last was built. Certificates are rows, with a checksum each, so a renewal is one `update`. Three small tables say which cell to open, and each cell that they name is checked against its roll.
It uses SQLite's rollback journal, since the register is then one file at rest. A plain copy can still catch a commit, so there is `backup`.

The study had every command go through the service. A lock that the service holds for one batch does the same with no protocol, and commands work when no service runs.
The service must still not hand out a change before its nodes are ready. A new pair waits until the service has reached it. For the rest nothing can be observed, since the board need not reach a
concentrator's port, so they wait for `hand-over`. Joins wait too, because a home that joined would get the newest directory, and in a fleet of one cell could pass it to the leader.

## Runs of agent numbers

[A record](record-lists.md) is small by cell only if a cell is a few runs of numbers. Filling one cell after another would let anyone join beside a victim. So the cell is drawn first, and the number comes from that cell's block of 250.
That leaves gaps, of half a block for each cell on average. A split deals out runs of 50, and not single homes. Two homes of one run then stay together, where before they did so in half of the cases.
A migrated fleet keeps its scattered numbers.

## Figures

`python -m benchmarks.authority`, with the two sizes in turn, on 32 cores whose load from other work was 40 to 100. Each folder was made once, the larger in 143 s.

| | 4,000 homes | 2,000,000 |
|---|---|---|
| one join, median | 0.35, 0.35, 0.36 s | 0.49, 0.51, 0.42 s |
| its CPU at the service | 35, 34, 33 ms | 79, 67, 63 ms |
| it writes | 240 to 311 kB | 367 to 579 kB |
| 100 a second for 10 s, median | 0.51, 0.53, 0.46 s | 1.70, 0.95, 1.41 s |
| the worst of those | 0.67, 0.71, 0.80 s | 2.52, 1.56, 2.31 s |
| CPU for each of those | 4.5, 4.5, 4.0 ms | 5.5, 6.0, 6.2 ms |
| `revoke` just afterwards | 0.7, 0.8, 0.6 s | 7.4 s before the last step below, then 1.6 and 1.3 |
| the service holds | 80 MB | 187 to 270 MB |

**Two misses.** A lone join costs twice the CPU in the large fleet, though half of what it cost among 4,000 before. What still grows is the index, a row for each cell, which a batch parses about ten times.
And the slowest join of a rush took over 2 s in two runs of three. No run was on an idle machine.

At 2,000,000, `backup` took 21 s, `brokers` 3.6 s, and 20,000 invitations 13 s. `recover` reads the whole register, in 79 s and 2.7 GB. `migrate` was not timed on a large fleet.

## How the rush got there

The first version answered a rush in a median of 9.9 s. These are single runs on a machine whose load varied, so only large steps mean much.

| step | before | after |
|---|---|---|
| `searchsorted` for `np.isin`, cells kept open across signing, no comparison of a roll that has grown, the sample's lots kept | 10.4 ms of CPU a join | 5.8 |
| The auditor opens an offer against the last offer, and not against the directory in use | 0.45 s a batch | 0.05 |
| A request that is repeated while its batch runs is answered once | median 4.1 s | 2.7 and 4.2, so no clear gain |
| A batch draws among 32 cells | median 2.7 and 4.2 s | 1.2 and 1.7 |
| Beside the service, a command leaves the servers' folders alone | `revoke` 6.3 to 7.4 s | 1.3 and 1.6 |

**The wrong guess** was that a batch shares its work. Among 800 cells a hundred joins change about 94 rolls, and each is a few hashes, two signatures and two synced files at the auditor.
Hence the bound of 32. Its price: someone who can time a join into a victim's batch lands in that cell once in 32 times, and not once in 800. That is as in a fleet of 80,000 homes.
A lone join still draws among all cells. Overlapping the auditor's syncs with the next batch would need no such bound, but two offers would be in flight. It was not built.

## Recovery

A day has 2,000 joins, and `recover` asked for the certificate of each since the backup. Every host's signing key in the cells' notes would add 64 MB at each server.
So a cell notes only its last 256 joins in full, which is a hundred such days, and of the rest their invitations' numbers. After a rush of more than that, older joins need their certificates as before.

## Ratings

`migrate` refuses until it has every missing rating. A new generator gets 10,000 kW, and the command says so. Making that option compulsory would have broken the first example of the deployment page.

## Sites

The study would refuse a site with most of the coordinators or replicas. One of each is enough to go on, so only a site with all of them is refused. An etcd needs its majority.
Every way from one site to three by single moves passes through a layout that is refused, so `sites` places many servers in one change, and `concentrator` takes several addresses.
**Not built:** the index does not yet name a cell's concentrator and standby, and nodes prefer no site.
