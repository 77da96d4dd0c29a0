# One home that hangs or lies

> **Superseded** by [lean-pass.md](lean-pass.md) and [prepared-pass.md](prepared-pass.md).

## The problem

At commit fec1eb0, in the simulator: a home that sent heartbeats and never answered made every interval miss its deadline. One that spoiled a
canary used up all 40 passes of every interval, and nobody was named. A host whose bid read hung cost everyone 13.6 s an interval. Our failure
detector asked only "is it alive?", and a heartbeat bought time without end.

## Limits on waiting

| option | verdict |
|---|---|
| a fixed limit for each step | no value suits both 20 homes and 2 million, or an overloaded machine |
| the leader follows who waits for whom, and drops the root | not built. A liar can close a cycle or frame a neighbour, and on long paths everyone is always waiting |
| **each host limits its own waiting; the leader limits the stragglers** | built |

A host waits for a neighbour its usual timeout, plus twice its own working time, plus a term if some host is much larger. Giving up is always safe: in the secret
rounds the edge is void, and in the open rounds the recovery collects what is left on it. In the secret rounds nobody waits before sending, so a host that is too
slow for most of its receivers is at fault, and is dropped. The leader allows stragglers twice a host's limit, counted from when half have answered.

| one host in twelve (virtual seconds) | first interval | later ones |
|---|---|---|
| never sends its secret rounds | 2.3 | 0.55 |
| never answers the leader | 4.1 | 0.39 |
| holds up only the open rounds, and answers on time | 5.0 | 4.9 |

The last is not named. In the open rounds one wait spreads to every host, so accusations there prove nothing. The interval is fresh.

## Finding who spoiled the total

| option | verdict |
|---|---|
| halve the fleet until the liar is found | about 19 passes at 400,000 homes, and each total is a leak |
| sign every message, so that a lie can be proved | a signature for each edge and round, in every pass, for a rare event |
| **show the canaries' columns of every running sum** | built: one more exchange, only after a failure. Columns have independent masks, so nothing private is shown |

Without signatures, a disagreement between two ends of an edge is one word against another. Leaving both out would let a liar keep an honest neighbour out
for ever. So only that link is dropped, and a host is left out once it is in dispute with most of its receivers. (Two others were enough at first, and an outside
test had two homes frame a host of 700.) Each of the sixteen misdeeds in `hushgrid_testbed/faults/misdeeds.py`
ends in a fresh interval, with no honest home left out. The spoilers cost one or two more passes.

## Wrong guesses

- We read the mass only of devices with positive weight. A neighbour can send mass with no weight, and the honest holder would then be blamed for hiding it.
- A home could claim, in its `Hello`, to have joined pass 1,000 already, which left no numbers for the real passes. A lone claim now counts for at most 40.
- A home that lied and then showed nothing was left out but not named. Its neighbours' running sums now stand in for its own.
- Leaving a liar out makes a second total that differs by one home, which a small fleet refuses. A proven liar now gives up that protection.
- We took a false masked input as a dispute between its owner and whoever handed it in. But a liar's spoiled flow is inside the masked inputs of its honest
  neighbours, and each that crashed made a dispute between two honest hosts. In gossip, whose long passes let more homes crash, a campaign saw a whole honest host
  left out. That test now counts only when nothing else explains the failure.
- The limit for a host that never reports grows with how long the others took, and in gossip that is 80 rounds. With 20% loss, two simulator seeds in 2,000 ran
  through a short deadline. A pass that is still gossiping at two fifths of the deadline is now dropped for the tree.
- A suspected host gets a short timeout, and missing it renewed the suspicion. So one 7 s fsync kept a host with a merely slow disk out for good. Every third interval
  now gives it the full timeout. A host that really hangs therefore costs its first interval's price in one interval of three: we put taking part before that time.
- One silence was enough to be suspected, if the host's next word had not come by the gate. Four simulator seeds in 5,000 left out a home that had only crashed the
  interval before. It now takes two silences running, or the host's own report of a stall.
