# A console that can't slow clearing, or mislead

> **Superseded in part** by [pages.md](pages.md). The page was redesigned.

Unless they say otherwise, figures are from a 32-core machine that other work was loading heavily (load average
10 to 160). CPU times can be trusted from it. Clearing times can't.

## Keeping clients away from clearing

A coordinator is one event loop, and every round of a pass waits on it. So the console was a separate process
from the start, fed by the ledger and by a small file that the coordinator rewrites. Serving from inside the
coordinator was not tried; the table shows what it would have had to carry.

100 clients each fetched health, schedule and history once a second. The ledger held 300 records of a
400,000-home fleet with 5% left out, and the report listed 1,000 hosts, so the answers were 5, 137 and 159 kB.

| | console CPU at 100 clients | answers a second, flat out | CPU an answer, flat out |
|---|---|---|---|
| records in memory, each answer encoded on request | 0.89 cores, and falling behind | 260 | 3.5 ms |
| encoded answers kept until their source changes | 0.32 cores | 1,929 | 0.42 ms |

Idle, it takes under 0.01 cores. Under load it held 91 MB. Its load on the ledger is one read of the head every half
second, whatever the clients do, unless they ask for records older than the newest 288, verify or export.

`python -m benchmarks.console_load` measures the effect on clearing. Both tries on that machine were too noisy to
decide whether it is under 10%:

| fleet | pairs of runs | mean without | mean with | slowdown | by pair |
|---|---|---|---|---|---|
| 50,000 homes | 2 | 7.74 s | 10.09 s | +30% | -26%, +619% |
| 5,000 homes | 6 | 0.597 s | 0.614 s | +2.8% | +34%, -18%, -1.5%, -0.1%, +6.5%, +6.3% |

In the first, the two runs with no console at all had medians of 15.7 s and 1.4 s. So the benchmark now refuses
to give a verdict when those runs differ by more than 20%, as they also did in the second (74%).

On an idle 32-core machine, at commit `06f48bc`, it gave a verdict: **+0.4%**, which is within the noise. Three pairs
of runs at 50,000 homes had a mean of 0.668 s without and 0.671 s with, and by pair +1.4%, +2.5% and -2.7%. The
console gave 295 answers a second, in 1.1 ms at the median and 9 to 16 ms at the 99th percentile.

## Low priority starved its start

I first lowered the priority before the imports, so that even starting could not touch a clearing. A run on
two cores looked fine: the console answered after 2.1 s. But that machine shares CPU by session, and the
launcher gives each node its own, so niceness hardly mattered there. Against four busy loops in one session on
one core, the imports (1 s of CPU) took 5.4 s at normal priority, and had not finished after 40 s at nice 10
or 15. A console is wanted most just after a restart, so it now loads first and then drops to nice 10.

## Saying what it does not know

A page that goes on showing "fresh" after its sources have died is worse than none. On a real cluster with
three coordinators on etcd:

| fault | shown as | after | cleared after |
|---|---|---|---|
| a coordinator paused | `coordinator_silent`, on its own console only | 10.0 s | 0.5 s |
| all of etcd paused | `ledger_unreachable` and `coordinator_blocked`, on all | 4.7 s | 0.8 s |
| a coordinator killed | its console stops answering | 0.2 s | 2.4 s |

The page polls, although the API has a stream, because a request that times out tells a frozen console from a
quiet one. Its cookie holds the token itself and not a session, so that it is still signed in when a restarted
coordinator brings its console back.

## The estimate of unscheduled load

Nobody may know what the homes left out draw, so the console multiplies their number by the mean of the rest.
In a scenario the truth can be worked out from their bids at the committed price. Over 96 intervals of 5,000
homes, with a stalled host and 2% churn leaving out about 200, the estimate was off by 7% at the median and 29%
at worst. Most of those homes were the same ones each time, so this is closer to one sample than to 96.

## A limit that refused its own client

Only one export runs at a time. The slot was first freed when the response object finished, which is a moment
after the client has the last byte. A test failed once on a busy machine; of 500 exports in a row from one
client, 152 were then refused. Freeing the slot just before the last message brought that to none.

## Idle connections

600 idle connections kept the console at 503 for ever: uvicorn counts them against `limit_concurrency`, and has
no timeout for a request that never ends. A timeout would not do, since the crowd can dial again at once. So no
newcomer is refused, and an old connection without a token makes room (`console/connections.py`). Uvicorn shows
no connection until its TLS handshake is over, so the console does its own accepting.

With 1,300 connections from the client's own address, each opened again at once, on a machine with a load of 34:

| the crowd | of 10 requests, answered | slowest | the console's memory |
|---|---|---|---|
| idle | 10 | 0.21 s | 79 MB |
| unfinished headers | 10 | 0.01 s | 73 MB |
| unfinished body | 10 | 0.71 s | 104 MB |
| 100 requests queued on each | 10 | 1.11 s | 97 MB |
| one request with a token, then idle | 10 | 1.32 s | 95 MB |
| unfinished TLS handshake | 10 | 0.04 s | 131 MB |

I had not foreseen that each unfinished body would log a traceback as it was closed. It is now a plain 400.

## A page for a control room

Using it as an operator would showed that one spike flattened the price chart, that there were no dates, zoom or names, and that a dead broker read only "Too few homes took part".

**The price axis.** One interval at the cap of 17,500 leaves a day of 30 to 200 in 1% of the chart's height. I weighed three cures on paper, and built the last.
A logarithmic axis that allows negative prices would still give that day under a third, and is hard to read. Cutting at the 95th percentile fails in the view of an hour, where one interval is 8%.
So the axis covers the prices within five times the usual price of the median, and the rest are triangles at the edge. That holds until half of the intervals shown are spikes.

**Acknowledging.** Consoles see different problems, so there is no shared alarm that could be marked. Only the acknowledgement is shared, and it counts wherever the problem began before it.
Nothing has to clear it, and whatever is lost makes an alarm louder. By its code alone, an acknowledged broker would have hidden a second one, so a problem that spreads begins anew.

**400,000 hosts,** in a made-up ledger of eight days and a report of 200 cells, in headless Chromium on six shared cores. No real fleet of that size was watched.

| | |
|---|---|
| the page, until its charts are drawn | 3.0 s |
| a week of history, read afresh | 4.7 s |
| each second's `/api/health` | 47 kB |
| `/api/schedule`, with the lists of agents and without, as the page now asks for it | 190 kB, 1 kB |
| the console's memory after that | 163 MB |
