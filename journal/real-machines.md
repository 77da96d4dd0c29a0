# Measuring on many machines

The aim was a run on 1,000 one-core machines that are paid for by the minute, and to which little can be sent or
from which little can be fetched. The figures of the runs are in docs/real-machines.md.

**Bids are made where they are used.** Feeds for 400,000 homes are hundreds of megabytes. Making the whole
fleet's bids from the recipe and keeping one host's share takes about 2 s for 10 intervals, and the kit for 1,000
machines is 270 kB. That needed the recipe apart from the Parquet and SciPy code, whose libraries (325 MB) are four
times the rest of the bundle. If a machine drew other bids than the scenario's, `check` would fail on its setpoints.

**Results are not rounded.** Packing a host's journal with LZMA gives 72 kB for 400 agents and 10 intervals. Fetching
the machines in groups was simpler than packing harder.

**Clocks are measured, not trusted.** The machines were up to 107 ms apart, against a median clearing time of
340 ms, and `check` calls any act before its record's commit a broken promise. A record's times are hashed, so it is
the hosts' times that are moved, onto the signer's clock. The worst time then agreed with the leader's own
measurement to within 10 ms, and to within 40 ms with 60 ms round trips.

**Kills come from inside.** A clearing lasts a third of a second, so an order from outside would mostly miss it.
The leader kills itself as it calls the roll of the exact pass: 1.09 s after the gate, with 60 ms round trips.

**A wrong guess.** When the leader's machine was destroyed, five intervals in a row went stale. The first suspects
were name lookups and ledger calls that hung on the lost machine. The logs showed a new leader after about 5 s, and
the hosts' journals showed the cause: an exact pass of 972 probes after a price jump, which took 3 s, where each
overdue interval had 2.5 s left. The same pass had been making every sixth interval five times slower than the rest.
With a second scouting pass after a wrong guess, the 20,000-home run sent 14.7 kB a home instead of 40.7, though
other changes landed between the two runs.

## What 1,000 machines showed

The same commit was rehearsed on 20 machines first, and needed no change. The median at 50 homes a host went from
0.32 s to 1.91 s, and from 1.70 s to 4.62 s with 60 ms round trips. There were more passes (2.7 against 2.2) of more
rounds (15 against 11), and with the long round trips the open rounds took 0.95 s a pass.

**Among 1,000 machines, some link is often dead, and that sets the worst time.** A host waits 2 s for a silent
neighbour, and the roll call waits for that host. The coordinator remembers a silent *host* for the rest of the
interval, but at that commit nobody remembered a silent *link*, so the 2 s were paid again in every pass. The coordinators' logs show
it in 18 of 27 passes at 400,000 homes (intervals of 7.5 to 8.4 s for three passes, against 2.1 and 2.7 s once it
stopped) and in all 13 logged passes of the first run with kills, which came within 0.7 s of its 25 s. We infer the dead
links from that exact wait and from the cluster's monitoring; hosts don't log whom they waited for. Remembering silent
links from pass to pass should save most of it. A later commit [does that](stalled-hosts.md), but has not run on many machines.

**A wrong guess.** The first run with kills broke promise 5, because one machine's tunnels had failed. When the monitoring
stopped listing that machine we ran it again. But it lists only peers that were recently sent to, and the machine was still
cut off, so the second run broke the promise in the same way. Replacing the machine first would have been right.
Both runs are in the table.

**The testbed should not wait for ever.** A coordinator's machine that never hears from 90% of the hosts waits until
its timeout, and the next run's ledger can't be founded without it. That idled the whole cluster for nearly two minutes.
