# The prepared pass on an overloaded machine

**The problem.** With 3,000 homes on six emulators of a busy machine, [the new pass](prepared-pass.md) left out 1 to 16% of the healthy homes. Trees carried about 1% after the first interval, and a home sent 50 messages.
Overload may cost time, and never participation. Every run here shared its 32 cores with other work, at a load of 20 to 110, and was made once. So the counts can be compared, and the times can't.

## Causes, and the rule for each

| cause | rule |
|---|---|
| An emulator ran all its homes' jobs in one turn of its loop, so all were silent for seconds. A real home has a worker thread | It reads its sockets between slices of jobs (`field/workers`), and uses `prove_openly` unless transcripts are recorded |
| The echo clock follows the promptest five sixths, and the rest had a fixed patience | A patience is at least twice the slowest round of echoes |
| Hosts at work had a fixed time once they were under a third of the cell | If they are over 0.2% of it, and more than two, the cell waits until `hurry_at` |
| Every debtor was asked ten times a second | A crowd that is paying is not asked again, and pauses grow with a debt's age |
| A parent waited a fixed time from its own row, and its children were later in the same queue | It also waits for the cell's last call. The cell sees each child's bid, so it knows when they have had their turn (`cell/last_calls`) |
| Every disk took over 0.2 s, so no home was in a tree | A disk or a round trip is judged against three times the cell's upper quartile |
| A host that had been asked twice sent `Ready` for every later seed | It reports unasked only when it has them all |

| 3,000 homes | healthy homes taking part, at the least | by trees | messages from a home |
|---|---|---|---|
| before, with a period of 20 s | 84% | 0.3 to 1.5% after the first interval | 50 |
| the first six rules, with that period | 97.6% | 83 to 90% | 49 |
| the same, back to back | 99.3% | 86 to 91% | 25 |
| and the last rule, and the first mend below | 100% | 89 to 93% | 17 |

We did not measure the first six one by one. `tests/protocol/timing/test_overload.py` has a story for each of the cell's rules.

## Wrong guesses, and what we rejected

- **Holding asks back cost 0.5% of the homes.** The third ask counted as soon as it was sent, so a home that had lost its `Begin` had 0.2 s to answer. Silence now counts from when it was really asked.
- **We first stretched patience by how far the clock had been behind.** A clock that stands for the dead then doubled the wait for them, and a short deadline was missed. Only rounds that came back count.
- **The period of 20 s was itself too short.** Clearing took up to 21 s, crashed homes start again only after the record, and 117 of the 131 homes that two intervals lacked had crashed in the one before. After the last mends, at a load of 26, that run cleared in 7 to 11 s and had every healthy home, with 18 messages from each.
- **Waiting until `hurry_at` for 0.5% that are silent** would cost 15 s in every interval, since the standard faults kill 2%.
- **A parent could scale its wait by its own time at work.** But the first in a queue has seen no queue.

**What it costs.** Three homes, or 0.2% of a cell, that say they are at work and never pay now hold a pass until `hurry_at`, which is 15 s. They held it for 4 s. The last call is one more message to each parent.

## Dropped packets

The kernel had no `netem`, so a filter dropped them, in a network namespace of the run's own:

    unshare -n sh -c 'ip link set lo up mtu 1500
        nft "add table inet t; add chain inet t c { type filter hook input priority 0; }"
        nft add rule inet t c numgen random mod 100 == 0 counter drop
        hushgrid run town --out run --field --hosts 6'

Every healthy home among 3,000 took part, trees carried 91 to 95%, and the worst interval took 13.9 s.

## Where the time goes

From the run of 10,000 homes at ffaf37e: three intervals and five passes, of 8 to 17 s each. The first gate closed after 57 s.
With the start, emulators used 339 s of CPU, concentrators 99, brokers 71, and the leader and the auditor 5 each. The shares are of 40 s of `py-spy` samples, and overlap.

| an emulator (980 samples) | | a concentrator (719 samples) | |
|---|---|---|---|
| reading and handling messages | 37% | reading and handling messages | 37% |
| jobs | 22% | the pass's loop | 18% |
| of which proving, and following the record | 10%, 8% | of which `Debtors.review` | 12% |
| sending | 8% | sending | 9% |
| checking children's signatures | 4% | the cell's state, for the leader | 6% |
| handshakes | 4% | checking proofs | 3% |

So the cost is in messages and in Python, and not in the proof. What to try first:

1. **Nearly every home asks its cell for the masses.** The cell spreads them only once delivery has waited for the dead, and a home asks after 2 s.
2. **A home sends 3 to 9 `HandIn`s a pass,** where two would do, and 1.5 to 12 `Ready`s, where one would. Most answer repeated asks.
3. **`Debtors.review` visits every debtor 25 times a second.**
4. **Before the first gate a home asks for the head 7 to 11 times,** and says hello four or five times.
