# Lost, late and duplicated control messages

> **Superseded** by [lean-pass.md](lean-pass.md) and [prepared-pass.md](prepared-pass.md).

## The problem

Links are TCP, so we had assumed that a message between a host and its leader either arrives or the link resets. But a
host can also *reject* a message, as it did during a key rotation, and a broker can drop one silently. We dropped each of
the twelve kinds once, in the simulator, at commit fec1eb0: every one cost a host its interval, or stalled the market. One lost
`Commit` left the host out for good.

## Options

| option | verdict |
|---|---|
| sequence numbers and acknowledgements under everything | not built. It is TCP over TCP, one late message holds up all behind it, and it does nothing for a rejected message |
| resend a request after a timeout | the fallback. Alone it costs a heartbeat (0.125 s) for each loss, and 32 hosts exchange about 600 such messages in an interval |
| send everything twice | only for `Commit`, which is small and has no later message to show its loss. Roll calls and reports are about 20 MB a pass at 400,000 homes |
| **a tiny message behind each request and reply** | built. If it arrives alone, the other end asks again at once: one round trip, and no timer unless both are lost |

Records, directories and summonses are resent until the host's own word shows that it has them. The leader used to note what it had *sent*.

Late messages needed three more things. A `Hello` quotes its summons. A `Commit` quotes the host's *life*, a number drawn when it reads
its journal, so that one held up across a restart can't lead a rolled-back host to an older setpoint. And a host's acknowledgements carry its monotonic clock, which orders them.

## A record's age

The device must judge this itself, and its wall clock may be wrong. We used to correct that clock from the times in records, which is circular: a late
record would set the clock back, and so look fresh. Now each `Commit` carries the market's time, and a lower bound on the host's own monotonic clock at
the moment of sending. The two bracket the market's time however long the message took. The wall clock is believed only within 10 s of that bracket.

## Wrong guesses

- A leader that had been paused for 70 s read its backlog of acknowledgements as the hosts' present time, was outvoted by them, and ran the market 70 s in the
  past (simulator seed 77). It now subtracts each message's time in transit.
- The second copy of a `Commit` drew a second acknowledgement. That opened a window in which a host could die after the next gate had closed on its first. The copy is now ignored.
- A host stayed under suspicion for a whole interval if its acknowledgement came just after the gate, and one lost heartbeat then cost it its place (seed 26).
