# Is one exact set always enough?

The auditor opens [one exact set an interval](one-exact-set.md). If the leader spends it and then can't finish, the interval is stale, and nothing can be tried again.
So we played whole clusters in the simulator, in the cases most likely to waste it:

    python -m benchmarks.clearing.never_stale 200 3000 10000 50000

That is 20 seeds of each case at each size, and about an hour and a half of CPU. [The raw run](../../benchmarks/results/never-stale.jsonl) is of commit `ffafd65` (not in the repository). At 50,000 homes it has 20 seeds of heavy churn, but only 2 of each other case.
Every case has the standard faults but the stalled host. In the last four, the blow falls in each of four intervals with a price jump, and at another step of the clearing each time.

| case | intervals | stale | healthy homes left out | most passes | kB a home an interval, at 3,000 / 10,000 / 50,000 homes |
|---|---|---|---|---|---|
| the price jumps in four intervals of six | 744 | 0 | 0 | 2 | 21 / 15 / 11 |
| a flat curve, at 0.04% churn | 186 | 0 | 0 | 2 | 80 / 51 / 46 |
| inelastic with jumps, at 0.04% churn | 310 | 0 | 0 | 2 | 107 / 94 / 64 |
| 30% churn, with `min_share = 0.5` | 400 | 0 | 1 | 3 | 25 / 17 / 13 |
| the leader dies | 310 | 0 | 0 | 3 | 27 / 18 / 12 |
| a generator dies | 310 | 0 | 0 | 3 | 24 / 17 / 11 |
| a tenth of the homes die | 310 | 0 | 0 | 3 | 25 / 17 / 11 |
| the directory changes | 310 | 0 | 0 | 3, and once 4 | 26 / 18 / 12 |

A fleet of 200 always sums the whole grid, and a home there sends about 130 kB.

**No interval was stale. At 30% churn, homes can run out of neighbours.** A home needs two live ones to hide among. While backup neighbours stepped only over dead hosts, that case had
one stale interval at 200 homes, and 27 healthy homes left out. All were in later passes, when the crashes had added up. So a later pass now also steps over the homes that
their hosts have reported down, if those are over a tenth or a pass has lacked cover. The operator gains no more say in the graph than it has where each home is a host.

The one home that is left was among 50,000. Its neighbours crashed after their hosts had reported. A further pass for a single home would cost everybody's time, and one in 35,000 is far inside [promise 5](../../docs/promises.md).

## What a jump costs in time

On real processes, with 6,000 homes on 12 hosts, on a busy machine ([raw](../../benchmarks/results/jump-at-6000-homes.jsonl)):

    python -m benchmarks.clearing 50k --scenario "--homes 6000 --hosts 12 --intervals 48"

| seconds, median / worst | calm intervals but the first | jumps |
|---|---|---|
| the standard faults | 1.35 / 1.48 | 1.54 / 2.53 |
| with `--slow-hosts 0` | 0.14 / 0.37 | 0.26 / 0.69 |
| the same again | 0.24 / 0.56 | 0.39 / 0.71 |

## What we found beside it

Each of these needs two things at once, or a liar, so the benchmark does not meet them. Each is mended and has a test.

- **A successor with an older directory** than the exact pass's gave up. It now announces a pass, which is refused with the newer directory attached, and starts over.
- **A successor with a larger fleet** works out a larger blur, so the logged openings no longer proved the window, and it stopped halfway through the exact pass.
- **A leader that starts over for a new directory** forgot which links that directory had just reset, and cleared without those hosts.
- **The same leader forgot where it had moved the window,** and missed the price again. It now keeps its search.
- **A generator that answers each pass and never gives its row** used up all 20. It is now left out after one.
- **A home that lies about its power to only one of gossip's two readings** made the leader raise when it turned from one to the other. The seals cancel in their
  difference, so the leader now compares them before it opens anything, and uses the ratio only if they agree.
- **At 30% churn with 60 ms round trips,** homes die during every step of a recovery, which then took up to 31 steps. Honest hosts were dropped after 12, as if they were stalling.
  A step is now charged in equal shares to all the hosts that withheld something in it, so one that stalls alone still has 12.
- **The generators' sealed rows** are 15 kB each on the whole grid, and etcd takes 1.5 MiB in a request. From about 100 generators on, the totals were silently not saved. Our etcd now takes 10 MiB.

**A wrong lead.** Under `--consensus gossip` at 3,000 homes, the ratio gave only [27 answers of 44](../../benchmarks/results/never-stale-gossip-before.jsonl), and failed only in second passes. The fault was the testbed's.
A reordered message left over from one pass could hold back those of the next for 0.2 s, which is all of a simulated gossip. Now that the next message overtakes it, the ratio gives [all 44](../../benchmarks/results/never-stale-gossip.jsonl).
