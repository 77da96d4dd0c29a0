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
