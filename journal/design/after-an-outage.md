# After an outage, the leader waits for the rest

**The problem.** The leader took the first totals that had enough homes. After an outage those came from whoever was back first, and
lacked the generator ([N921](../bugs/N921-all-lines-cut-with-the-broker-up.md)).

| option | |
|---|---|
| A cell's grace begins anew when its first host is back | Built. It passed in the simulator, and still gave `shortage` at 48.6 s on real processes. Nor can the generators' cell see the others' outage |
| The leader sends the cells the time at which it ended | Not built. It changes a message, and concentrators of 0.3.0 would not heed it |
| The leader goes on asking for as long as a host needs to find its way back | Chosen. A cell that is asked again already does better if it can |

**Decisions.**

- **An outage is a time when the market could not have cleared.** Either cells' answers lack too many homes, over 3 s into a pass, or cells with
  that many have heard no host for 4 s. A cell that is only slow shows none.
- **It is kept across a gate,** since hosts may come back just before one. It is forgotten once a pass has its totals.
- **Homes are waited for too.** The last fifth of them moves the price as a generator does.

**What failed.** At first the wait never ended: 61 s, past the deadline of 59. Asking again made a cell seem unheard, which was a new outage.

**What it costs.** If any host stays away, the first clearing after an outage takes up to 30 s more, or 10 s on direct links, and at most half of
the time that was left. A new leader does not know of an outage that ended before it took over. No message changes.

## An outage that leaves enough homes

At 400,000 homes, a carrier's outage took 37 s, in two passes of 16 s. Its later intervals took 12 to 14 s, and the return had a pass of 28 s. That run kept no trace of its cells.
So we traced 7,500 homes on one machine, and scripted what we saw in `tests/protocol/timing/test_outages.py`. The times below are the simulator's, each for that change alone.

| the wait | the cure | before | after |
|---|---|---|---|
| Cells that had their totals when it struck met their crowd only in the second pass, after the others had waited 15 s in the first | The leader takes the time that was spent off the next pass's wait | 30 s | under 22 s |
| A crowd that failed between gates was silent through 15 s of preparation, and then had 15 s more | Its time counts from when the cell began to prepare | 15 s | under 1 s |
| With two fifths away, one to three homes of a cell lack cover. The cell prepared again after each gate, once or twice, at 1.4 to 1.8 s a time on real processes | It steps over the homes that were given up before the gate | after the gate | before it |
| Homes that come back during such a preparation have no edges. The leader took that for too little cover, and asked again for as long as more came | They count as late | 10.9 s | 1.9 s |

The last row's 10.9 s is with the third cure and without the fourth. We infer that the same loop made the pass of 28 s, but did not see it there.

On real processes, a later interval of the outage now had passes of 1.6 and 1.0 s, and took 4.2 s against a usual 4.8. That is one run, on busy cores, before the second cure:

    python -m benchmarks.field --swarm --homes 7500 --idle-s 0 --intervals 6 --period-s 25 --min-share 0.45 --kill carrier --down-for 3 --seed 7

With all four cures, at 9dda3a46, three runs of 50,000 homes took 19.1, 19.4 and 23.5 s when the outage struck, and 7.3, 7.4 and 10.2 s in the next interval. That is still a second or two
more than usual, and we did not trace why. [The manual](../../docs/performance.md) has the command.

**A wrong guess** was that one cell waited twice. It can't: once a set is opened, the homes that it lacks are out for that interval.

**What failed.** We first began each interval's preparation by stepping over every host that had been given up, and not waiting for them. The homes that had only crashed in the last pass
were among them. They came back a moment later with no edges, so every cell prepared again after all. With a period of 12 s, the later intervals took 15.6 and 13.7 s, against 12.8 and 11.9.

**What is left.**

- A market that has fallen behind prepares after the gate, and waits 1.5 s there for homes that have crashed. That was part of the 12 to 14 s, with a period of 15 s.
- A crowd that fails in a pass is still waited for during 15 s, though the brokers' probes may show that none has failed. A carrier's hiccup then costs no home its place.
- The first pass misses the price if the look had all the homes. It can't know better, and a second pass is cheap.
