# Waits that add up

**The problem.** At 3d2bba01, fourteen new seeds of the simulator broke a promise. None had a wrong price. In five, a third to a half of the healthy homes were left out.
We traced each by printing every plan, and the debt and patience of every host that it lost. Every wait of [the pass](prepared-pass.md) was bounded, but nothing bounded their sum.

## Causes

Times are virtual. `tests/protocol/timing/test_short_deadlines.py` scripts the first six rows.

| seeds | cause | rule |
|---|---|---|
| `--cells` 92489, 92527, 92207; `--grid` 93463 | A host's waits outlasted the 70% of a short deadline after which the leader does without its cell | The cell is told when its total is due. A debt gets 60% of the time until then |
| 91404, 91482 | A host withheld its bid or row, paid a key, and so got all its time again: 21 s in all | Only a host that is making its bid has time for its disk. Nothing counts as paid before the bid |
| `--cells` 92238, 40314 | Half of a cell died. The rest then got "as long again as the crowd took", and a liar used that | Only a crowd that pays wins the rest time |
| `--cells` 92207, once it was in time | A lost answer cost a second, since asks were held back while the clock caught up | A gap in a host's numbers shows a loss, so it is asked at once |
| 91511 | The cell waited for a dead home that it could not spare, although another that it had lost was back | A lost host that is heard again counts as back, and the next plan follows at once |
| `--grid` 93258 | A host that never paid was three homes' only neighbour, and got all its time again in their second plan | It has the time for its disk once. The cell waits for seeds only if one is missing |
| 91429, 91549; `--cells` 92514 | A slow disk was still saving the records of an outage | A late record shares a sync with its setpoints. The rest was the simulator's fault: see below |
| `--grid` 101223, found later | A home's branch got its thin line before its proof. Its patience allowed for both, but not for the doubled proof of a rating over 128 kW | Such a home has the time to send that |
| `--cells` 102237, found later | No false proof was named once a newer directory had come, in case a key had changed | Only a host whose own key has changed is excused |
| 91017, 91548; 100197, found later | A check was wrong: see below | |

## Where the simulator was wrong

- **It charged a sync for each entry of a run,** where the real journal takes one for all. So "it saves each missed record before its bid" was true only of the model.
- **The check on masks excused a plan's only home,** if the directory lets a total hold one home. It did not excuse the last home of a plan whose other home had made a row and was then left out. That total is just as much its own.
  Keeping generators' hosts out of trees would have silenced the check, and hidden nothing.
- **The cheat `repeats_a_member` called every opening of its pass false.** But the auditor had refused the forged batch, and the one host in the set was then sent alone, with its true proof. The check now goes by agent.

## Wrong guesses

- **A share of the time, with only a silence as its floor,** cut off healthy slow disks in a pass that began 2 s before its deadline. A stale interval is better than that, so a home's time for its bid is never cut.
- **We first went on to the next plan with the old `hurry_at`.** That plan then had no patience for the host that it needed, and 91511 went from 12.5 to 14.4 s.
- **Raising the leader's 70%** was rejected. It takes the time from a second pass, and one more wait would have used it up.

## Other known issues of the pass

| issue | what was done |
|---|---|
| An honest parent was named when its child's certificate lapsed | Such a branch clears the parent, and does not count against the child, whose old key may be stolen. Never blaming a parent for a bad signature was simpler, but a lying parent would then go unnamed |
| A deposed concentrator's proofs got its successor named | A total names its plan, and the auditor uses only that plan's proofs. It took proofs that arrive late for the first time: sending them again, as the review supposed, did no harm |
| Deaths left an island | The tally searches from a dead host's neighbours, up to 100 hosts. An island leaves whole, since a host that stayed would show the last keys of one that left |
| Late shares held gossip for 20 s | Hosts say which neighbours are late, and the cell starts again without those, once. Not waiting for a late neighbour would let one home turn gossip off |
| A stalling host kept the next leader waiting for 10 s (`--grid` 101093) | It went on with its old gossip. A host now stops 3 s after its cell last asked |
| A home could lack its own price on a lossy line | Its first ask came before the masses, and was dropped. The cell now answers it later. The seed that showed this no longer does, so this cause is inferred |
| A host that took no record held alternate intervals for 12.5 s | It gets no time for its disk, and is waited for once. Two privacy tests fell from over 200 s to 120 and 148 s with the first rule, and to 16 s with both, on a busy machine |

## Gossip among thousands

Every death started gossip again. With 2,500 homes it played 1,500 rounds, held each record for 60 s, and never converged.
Now a lost host's neighbours close their edges to it, and say what those have carried. The cell works out the missing mass, and gives it to one host.

| case | before | now |
|---|---|---|
| simulated: 100 homes, 30 ms a round, a death every 2 s | gave up after 58 s | converged in 16 s and 300 rounds |
| `benchmarks.field --homes 2500 --emulators 8 --idle-s 0 --market shortage --consensus gossip` | 0 of 4 converged | 3 of 3, in 350 to 450 rounds. Clearing took 43 to 53 s |

That is one run, at a load that fell from 75 to 18. It is still over the 30 s that we want: a home sent 874 messages an interval, and the emulators' CPU for those is most of the time.

- **A death still sets gossip back** to the error that the dead host had, and the news takes 1.5 s or more. With a death every half second among 100, fifty rounds gained only two digits. So the cell gives up once twice its last pace would not do.
- **Taking back what an edge has carried** needs no cell, but that is as large as a mask, so it is a restart in disguise. It was not tried.
- **Going on without a host whose shares are late** failed a test. Its shares were rubbish, so was its mass, and each host that was given that was lost in turn. That case starts again, and an impossible mass ends gossip.

## Later seeds

Nine more failed, of about 2,300 from 200000 on. None had a wrong price. Each has a scripted test.

| seeds | cause | rule |
|---|---|---|
| 200147 | A plan counted a host's enrolled homes. One of two had crashed, so the other needed edges that it lacked, and its host dropped it without a word | The host says so, and the next plan treats it as a single home. Waiting for every host's seeds was simpler, but costs a second whenever one is lost |
| 200305 | A reordered branch is up to 0.3 s late, and a parent waited 0.25 s | It waits 0.33 s. A pass that loses a branch can take 0.16 s longer |
| 212379 | A home's only edge was to a generator, and the other homes shared hosts. So it passed for the mainland, and a branch held its sealed input alone. Only a directory that lets a total hold one home allows such an edge | Such a home lacks cover, so the plan waits for its seeds. The tally does not check this again after a death |
| `--grid` 214072 | A directory came 5 ms before the plan, so the old one's keys were gone, and no liar was named | A cell keeps the keys when it takes up a directory |
| `--grid` 214379 | A deposed leader woke and began a plan, whose sync held up a slow disk in the true one | A cell does no work for 0.3 s after a pause |
| `--cells` 213108, 213243 | A pass began 8 s and 0.6 s before its deadline, and healthy cells were late after 70% of that | No cell is late within 11 s of the first ask, or 70% of the whole deadline. We first gave every ask that, and a cell that never answers then cost the interval |
| `--cells` 213173 | The only host of cell 0 stalled two plans. A debt had no share of the time if all hosts owed | It has if they were all silent in an earlier plan |
| `--cells` 216088 | The auditor lost a cell's proofs, and said so only after cells were late. So that cell was never asked again | The first unproved total of a pass starts that time again |

## What stays

**A large host that alone stalls for 3 s is left out.** The old pass kept it if a third of the hosts had lately stalled. Until the stall ends it looks like a death, which must cost under 2 s.
No rule without a history can do both, and a higher `silence_s` chooses the other way.

A host that says it is at work, and claims a slow disk, still gets 6 s more in a pass that begins within 6 s of the last record. With a period of minutes that happens only after an outage.

## The last 2,000 seeds

Five of 300000 to 302499 failed at f76e22d3.

| seed | cause | now |
|---|---|---|
| `--cells` 301314 | A home got a fresh record too late, saved held setpoints for it, and lost power before it saved the record. At its start it took the pass to be open, so the record took effect, marked stale | Mended: saved setpoints close a pass, as a hold does |
| 300684 | A generator of 1.6 W lost its bid. Its next bid gave 0.8 W at the record's prices, which passes for its line of 0, since lines are rounded | Open |
| `--cells` 301072 | The host of all three generators answers and never bids, and every interval waits 21 s for it | Open |
| `--cells` 301307 | 15% of hosts crash and 20% of messages are lost, and no pass had enough homes within 15 s. We did not trace it further | Open |
| `--grid` 302404 | The only home that stayed up was left out, for want of cover. A neighbour that had come back got no edge for the rest of the interval | Fixed at 3f42099e |

`--grid` 53 had failed just before: a pass that was due in a second dropped a live home after 0.6 s. A host that has answered now gets `silence_s`.
