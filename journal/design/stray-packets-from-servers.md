# A host heeds few stray packets, even from a server

**Problem.** In the outside check's lane `twin`, a copy of the coordinator runs beside it. Honest hosts were cut off for flooding, and stayed out after the copy had gone. That broke D7, D10 and D20.

**Cause.** Each coordinator's log showed 4,096 `forged` parts in 8 s. Both get every packet. Both answer a hello, the host takes one welcome, and the other coordinator can't open the first part, so it resets the session. The host calls again at once.
That loop ran as fast as the broker could carry it: 380 handshakes in 1.1 s, for one host alone. Each was charged to the host, whose cut-off doubled at each repeat. Resets are not signed, so a broker could do the same.

| option | against it |
|---|---|
| don't charge for handshakes | a host could then flood with them |
| wait longer after each reset | one more timer, and a knock or a beacon would still draw an answer at once |
| ignore a reset while the session works | a coordinator that has restarted would be found only by a timeout |
| **apply to every peer the limit that held between hosts** | none seen. It removes an exception |

A host now heeds five resets, knocks, welcomes or beacons a second from each peer, after a burst of 20. The lane is unchanged, and is back in the default set. In its first run each coordinator counted under 512 `forged` parts in all 50 s.
Intervals are still stale while both copies run.
