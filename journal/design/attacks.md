# Attacks that won, and attacks that lost

> **Superseded** by [seals.md](seals.md) and [attacks-on-the-pass.md](attacks-on-the-pass.md).

This is the history from before seals. The masks held against everything. What leaked was the *totals*, and the recovery's running sums, each time to
the operator alone. [Slow attacks](slow-attacks.md) and [seals under attack](seals-under-attack.md) take up the story, and
[the results](../../benchmarks/results/privacy.md) have today's figures.

## Writing an attacker that can be believed

An attack on 450 GW masks returns garbage, and garbage scores below the baseline, so a broken attacker looks just like a
sound protocol. Four things guard against that.

- **Estimators know their own error.** The canaries go through the same arithmetic and their truth is public. An
  estimator falls back on the baseline when it has nothing, and is never told whether the masks are on.
- **The exact algebra is a graph search.** Every unknown running sum or masked input is in two balances with opposite signs, so the sums
  that a coalition can work out are the connected components. No case analysis is needed, and it found leak 2.
- **A control on the run's own transcripts.** With every neighbour colluding, each home must be read. A change of messages that blinds the attacker then fails.
- **Thinned masks.** With masks cut to a few kW, the gain in points for "all but one", on 1,000 homes over 72 intervals:

| masks, either way | first message | best linear | average |
|---|---|---|---|
| 0.3 kW | 34.6 | 40.5 | 31.4 |
| 3 kW | 0.4 | 4.0 | 25.1 |
| 30 kW | 0.0 | −0.5 | −4.9 |
| 300 kW | 0.0 | 0.0 | 0.0 |

That last test caught a bug. The average first scored −52 points at 300 kW. It took the sum of the whole honest fleet as
an independent reading each interval, though that is off by much the same amount every time. Under real masks the bug
showed only as a pass. The baseline had the opposite fault: it trusted the ledger's total without allowing for moves in the
price or the fleet's trend, and handed the attacker a false gain of 1.8 points.

## Won 1: two exact totals in one interval

The rule was never to total one price twice, and each pass shifts its rungs. That hides nothing: a fleet's curve can be
interpolated, and the median over five probes passes over the steps. When one home of 1,000 crashed after the first total,
and a generator or the leader then died, the operator hit 94 of 94 against a baseline of 43%.

The ledger says that the final total is zero at the committed price, so the first total alone gives the home away. Noise on the
totals has no room: the balance tolerance allows well under 1 kW at 4,000 homes. Our first cure left healthy homes out of the retry, to hide the one that had crashed.
That fell to an operator that repeats it, and [one exact set](one-exact-set.md) has replaced it: there is now no second exact total.

## Won 2: evicted after passing its mass on

Eviction shows a device's secret running sums, and its missing masked input is supposed to hide it. But in gathering it passes its whole
mass to one neighbour, and that open running sum *is* the masked input. If every masked input was lost and the open message was not, the operator
read it. At 30% loss and 20% churn that exposed 16 of 12,800 crashed homes.

Dropping such a pass would never end on a large lossy fleet. Instead a device now ignores open messages on an edge whose masked input it
lacks, and the recovery treats the edge as cut. That gave 0 of the same 12,800. A longer run found what is left: one group
of six in 48,000 crashes. Asking for a group's open running sums first, and recovering it if its weights show that it is empty, should
close that. It would add a round trip to most passes of a large fleet, and was not built.

## Won 3: the only home missing from an interval

I expected consumption to leak, through a very large home that crashed between scouting and the exact pass. It did not: 92.8%
against a baseline of 92.8%. Sensitivity leaked, across intervals. Base load wanders from one interval to the next and drowns
a home, but it cancels out of the *drop* between two probes, and what remains is steady. The gain was 8 points at 200 homes, and 13
for the largest homes of 3,000. After the ladders were retuned it was 12 and 8. It fades with size.

This is not fixed. Exact totals at the probes are what clears the market.
I guessed that narrower ladders would help, but at 200 homes the gain rose when they were narrowed.

## Lost

- **Anything on the secret rounds,** even with eleven of twelve neighbours, and averaged over 288 intervals.
- **A stalled host that wakes late.** It asks before sending its masked inputs, and none arrived late in 26,857 cases. If the *network*
  holds the masked inputs back instead, one colluding listener reads 39% of that host's homes. That is a known exposure.
- **Dying between two steps of the recovery.** It exposed nobody to the operator.

## Seven attacks from outside

Outside testing then broke commit fec1eb0 in eight ways, which led to seals. P2 is slow and statistical. The other seven read a home's bid exactly, and
The study `privacy.before_seals`, as it was at commit 567e67d, plays them on that code. [Seals under attack](seals-under-attack.md) has the same attacks now.

| | the operator | played on | read |
|---|---|---|---|
| P1 | drops one host's roll call, and delays its neighbour's recovery reply until that host is evicted too | real processes | 2,250 of 3,000 |
| P3 | holds a roll call back for 3 s, and one host of eight shows it the late masked inputs | real processes | 1,499 of 2,626 |
| P6 | sends roll calls that void every edge, and say that there is one agent | real processes | 3,000 of 3,000 |
| P4 | takes four totals, each of which the coordinator's own guard allows | the simulator | 5 of 5 |
| P5 | shuts hosts out until all of the victim's backup neighbours are its own generators | the simulator | 5 of 5 |
| P7 | asks for the masked inputs, and then calls the victim evicted | the simulator | 5 of 5 |
| P8 | shows the victim a wide ladder, and all the others one price twice | the simulator | 5 of 5 |

Each real run had six intervals, all fresh. P1 and P3 aimed at another host in each. P3 read nobody at first: the coordinator drops a pass
that has lost a generator, and every host had one.
