# An inventory of machines

**The problem.** 400,000 homes take about 300 servers on 50 machines or more. Each needed an address on a command line, a site in another command, and a folder
copied under a name that its unit expects. Each etcd needed two more files in the right places. Nothing said whether the machines were enough, and the benchmark
on real machines had three placements of its own, which no deployment could use.

| option | outcome |
|---|---|
| The file lists every server | Not built. It would be as long as the commands, and the operator would still have to count |
| The file lists machines with roles, and the fleet's size | Chosen. The servers follow from it, and so can the verdict |
| A tool that also copies and starts | Not built. Operators have their own, and a folder with a list of units suits any of them |
| A machine's folder holds copies | Not built. Keys would lie in two places, and a renewal would update one. It holds links |
| A changed file moves and removes servers | Not built. Those need steps in an order, which the commands for them already give. It only adds |

**A broker is first for two cells.** The authority allows three. With five cells on a pair, one broker has three and the other two, and machines with two brokers
then carry four to six cells. With two each, 40 equal machines had exactly four.

**The verdict** comes from [the runs of 400,000 homes](first-runs-of-400000.md). In the first, the servers had about two thirds of 320 cores, so 2,000 homes a core.
A broker took 830 MB for 5,000 homes and a concentrator 310 MB for 2,500, so 3,000 homes a GB leaves a little over. The largest concentrator of a later, longer run took 446 MB, which would leave nothing. A replica had 16 cores, which were about 90% busy
while the bids came. Too few machines cost time and no answer, so `init` warns and goes on. An auditor on a machine of the operator's costs privacy, so that is refused.

**What it leaves out.** The directory puts a concentrator at its broker's site, but knows no machines. The benchmark moves each to its broker's machine, because of its tunnels.
No market of real homes has been started from an inventory. A test starts six machines' folders by their units' commands, until a record is written.
