# A coarse residual, where it changes nothing

## The problem

Each record gives the metered import less the last schedule. That is the load outside the market, plus what the homes that were left out draw. The homes' total hides
one home among thousands. The residual hides it only among the few dozen that are missing with it. Nobody had measured that.

We gave the slow regression the residual too (`benchmarks.privacy.residual`, [raw run](../../benchmarks/results/residual.md)). These are a week's gains on consumption
at 3,000 homes, in the worse of two towns, with their bounds. The promise allows a bound of 1.

| the residual is given | standard faults | 2% crash | 0.04% crash |
|---|---|---|---|
| exactly, and nothing else in it changes | 2.4 (2.97) | 4.0 (4.65) | 8.3 (8.97) |
| to 8 kW, which is about what the balance promise allows | 2.2 (2.72) | 3.5 (4.13) | 1.8 (2.09) |
| to 50 kW | 0.8 (1.17) | 1.1 (1.55) | 0.7 (1.04) |
| **to 100 kW** | 0.3 (0.63) | 0.3 (0.62) | 0.0 (0.09) |
| exactly, with a noise of 0.6% of demand | 0.5 (0.79) | 0.3 (0.60) | 0.0 (0.09) |

The last row has about the noise of the closed loop's meter. It is drawn anew for each interval, so an attacker that can predict part of it lies between that row and the first.

## Options

| option | outcome |
|---|---|
| Leave the field out | Import less schedule gives it back, and devices need it to check the price |
| Round within the balance's tolerance | We expected this to do. It gains next to nothing: the second row |
| Always round to 100 kW | At the target, 50 kW moves the price, and puts the import 1% of demand off |
| **Round to 100 kW where the grid takes up the difference** | Chosen |

The leader clears with the exact residual. If the grid sets the price, and the rounded residual gives the same two prices, the record gets the rounded one. The true import is then within
the same band of the grid's bid. Records, messages and checks at the devices are as they were, so 0.3.0 nodes take such records.

## What is left

- **At the target, no fix is possible.** The import is then the public `target_kw`, and the schedule is public, so their difference is the residual, to within the balance's tolerance.
- **The operator reads the meter.** Against it, only the meter's own noise helps: the last row.
- A stale record gives it exactly, since the next interval clears on it.
- Under 3,000 homes it stays exact. The totals break the promise there anyway, and 50 kW would be a large part of the import.

## The cost

Where it is rounded, `residual_kw` and `import_kw` are up to 50 kW off, and so is the reading that the console works out from them. That gave [a wrong verdict](../bugs/N890-rounding-hides-a-broken-cap.md), so an event's own readings stay exact. If the meter then falls silent, the rounded value is held.
