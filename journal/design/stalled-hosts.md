# How long to wait for a silent host

> **Superseded** by [lean-pass.md](lean-pass.md) and [prepared-pass.md](prepared-pass.md).

## The problem

Waiting too little leaves healthy homes out: one host in 32 is six times what may be left out. Waiting too long sets the clearing time: at 3,000 homes the
work takes 0.3 s, and the wait for a stalled host took another second in every interval.

## Options

| option | outcome |
|---|---|
| a timeout for each round | not built. A host that waits looks late to its own neighbours, so one silence spreads. No one value suits hosts that differ a thousandfold |
| heartbeats while waiting, and lateness judged against the promptest third | built. With 32 hosts on a machine at load 45, 24 intervals lost no healthy home |
| leave a stalled host off the next roster | not built. A host that has recovered would be left out for nothing |
| **suspicion**: invite it, but allow it no lateness while it says it stalls | built. The wait fell from 1.04 s to 0.21 s from the second interval on |

Only the coordinator gives up on a host, and it tells that host's neighbours. Links time out by themselves only for cuts that it can't see.
A one-way cut at first cost that timeout, 2 s, in every pass (5.5 to 6.1 s an interval, against 1.5 s), so a link that has timed out now gets 0.3 s until it carries something again.
Lateness adds up over a pass, so that many short stalls count like one long one. A host that stalls 300 ms a round had first slipped just under what
counted as a normal gap, and an interval took 69 s with gossip; the normal gap is now 0.2 s, plus a term for the host's size.

## Wrong guesses

- Heartbeats were a twentieth of a link's timeout. When a retry doubled the timeout, heartbeats became rarer than the gap allowed suspected, and a healthy host was
  dropped (simulator seed 2864). They are now separate, and a host that has restarted is not suspected.
- A host remembered only its *longest* stall, for 10 s. Slightly shorter ones did not renew that, so suspicion lapsed now and then, and the full second came back in just the
  intervals that count: one of the 20 in a `make demo`.
- A new leader waited 2 s for stragglers. After a power loss, hosts take 8 s to notice that their link is dead, so it cleared without them (seeds 161 and 740). A
  coordinator that has just started now waits 10 s unless all have answered, while a warm standby need not wait at all.

## What is left

The first interval of a stall still costs the full second. A scouting pass could go on without a late host while its silence is confirmed, which should hide about half of that.
The risk is more missed ladders on an overloaded machine. A host that stalls less than 0.2 s a round is waited for.
