# The published two-scalar method, and why hushgrid does not use it

Hushgrid descends from a method in which each device keeps only a price and a share of the mismatch (Zhao, He, Cheng and Chen
2017), later masked with decaying zero-sum noise (Zhao, Chen, He and Cheng 2018). It is far simpler than ours, sends two numbers
a message and needs no coordinator. If it kept the promises, it would be the better design. So we built it and tried.

The equations come from secondary sources, not from the papers, so these results are about our reading of them. The papers'
setting, as those sources give it, is strictly convex costs and no crashes. Most of what follows is outside it.

`benchmarks/alternatives/two_scalar.py` runs it as nodes on the simulator's network, with hushgrid's own graph and bids, the same
homes crashing, and the same code losing messages. `python -m benchmarks.alternatives.two_scalar_study STUDY` prints each table.
The graph is that of 12 hosts. For the tables the method's agents sit on one virtual host, which is the same arithmetic for less
work; its test plays all twelve. Hushgrid is commit 2778752 with the corrected `gossip_rounds`, run whole in the simulator.

Doubts go the method's way.

- Its step is tuned for each market and mask with hindsight, down to a factor of 1.09.
- It starts 10% above the right price. Hushgrid starts knowing nothing, and its rounds are those of all its passes.
- It has no way to know that it is done, so a witness who knows the answer counts its rounds.
- "Ramps" are the generated bids with every row widened to at least 30 per MWh, which removes the steps that it was not made for.
- Its masks start at 1 MW (and 10 per MWh on the price) and shrink by a fifth a round. Hushgrid's start at 450 GW.

## Rounds, with no faults

`rounds`: until every device's price, and the balance, are within tolerance and stay there. Ranges are over five fleets.

| bids | agents | best step, unmasked | no masks | with masks | hushgrid: gossip | gathering |
|---|---|---|---|---|---|---|
| ramps | 300 | 0.79 to 1.03 | 150 to 197 | 204 to 270 | 116 | 22 |
| ramps | 1,000 | 0.24 to 0.34 | 448 to 645 | 113 to 465 | 116 | 22 to 23 |
| ramps | 5,000 (one fleet) | 0.044 | 3,478 | 3,571 | 116 | 24 |
| as generated, four fleets | 1,000 | 0.035 to 0.24 | 752 to 3,833 | 560 to 3,730 | 116 | 22 to 23 |
| as generated, the fifth, whose price is on a step | 1,000 | 0.013 | not in 8,000 | not in 8,000 | 116 | 22 |

- **Its rounds grow with the fleet.** The step must be small enough for the steepest generator, or that generator's price swings.
  But the fleet's price moves by the step times the *mean* mismatch. With 60 generators, a larger fleet means steeper ones and a
  smaller step. We did not run it beyond 5,000 agents.
- **The step is delicate.** On ramps at 1,000 agents, 0.2 cleared three fleets in 653 to 752 rounds. At 0.4 none cleared in 1,000,
  and in one the devices' prices ended spread from 46 to 84. A real operator has no hindsight, and may not see the slopes.
- **A price on a step has no resting point**, because a best response is all of the band or none. That run ended 13 tolerances
  out of balance. Hushgrid's fill fraction exists for this case.
- We expected masks to cost rounds, and at 1,000 agents they seemed to save some. We put that down to the tuning, which sees the
  very noise that the run then uses. Repaired and under loss (below), mostly with other noise, the median was 507 rounds against 573 unmasked.

## Loss and churn

`faults`: five fleets of 1,000 agents on ramps. Loss is 1% each of loss, duplication and reordering. Churn is 2% of homes; the
method plays 1,500 rounds, and its crashes all fall in the first half. Errors are in tolerances, so 1 is the limit, and are the
median and the worst. Crashed homes are counted in or left out, whichever balances better.

"Repaired" is our addition, to be fair to the idea: running totals on the edges, and neighbours that know of a crash at once.

| faults | method | right | price error | balance error |
|---|---|---|---|---|
| loss | published, no masks | 0 of 5 | 9.7, 9.9 | 53, 57 |
| | published, masks | 0 of 5 | 106, 153 | 537, 641 |
| | repaired, no masks | 5 of 5 | 0.00, 0.38 | 0.00, 0.15 |
| | repaired, masks | 5 of 5 | 0.00, 0.38 | 0.00, 0.15 |
| | hushgrid, gossip or gathering | 5 of 5 | 0.47, 0.60 | 0.00, 0.00 |
| churn | published, no masks | 0 of 5 | 3.9, 4.4 | 21, 26 |
| | published, masks | 0 of 5 | 3.5, 12 | 16, 66 |
| | repaired, no masks | 5 of 5 | 0.06, 0.32 | 0.22, 0.45 |
| | repaired, masks | 0 of 5 | 6.0, 23 | 28, 110 |
| | hushgrid, gossip | 5 of 5 | 0.15, 0.61 | 0.00, 0.00 |
| | hushgrid, gathering | 5 of 5 | 0.44, 0.70 | 0.00, 0.00 |
| both | published, no masks | 0 of 5 | 10, 11 | 57, 61 |
| | published, masks | 0 of 5 | 94, 130 | 484, 637 |
| | repaired, no masks | 5 of 5 | 0.06, 0.17 | 0.35, 0.46 |
| | repaired, masks | 0 of 5 | 5.9, 32 | 27, 153 |
| | hushgrid, gossip | 5 of 5 | 0.15, 0.61 | 0.00, 0.00 |
| | hushgrid, gathering | 5 of 5 | 0.44, 0.70 | 0.00, 0.00 |

A lost share is mismatch that nobody will ever correct, so the method settles on a wrong price and cannot tell. Running totals
cure that, and hushgrid uses them too. They do not cure a crash under masks: the home takes away noise that it still owed or
held. The repaired method survived churn only without its masks. Masked inputs and recovery are what close that gap.

## Leakage

`leakage`: the share of homes whose power at the clearing price is estimated within ±50%, over twelve fleets with no faults. The
attacks are in `two_scalar_leak.py`. Where one has not heard enough for an estimate, it makes the best constant guess.

| attack | victims | best constant guess | no masks | with masks | hushgrid |
|---|---|---|---|---|---|
| first message, one listener | 10,814 | 46.9% | **96.2%** | 0.2% | 0.0% |
| summed flows: all neighbours but one in-neighbour, and another of its listeners | 10,814 | 46.9% | **100%** | **100%** | 0.0% |
| summed flows: a random 10% of the fleet | 9,693 | 46.9% | 47.3% | 47.3% | 46.7% |
| summed flows: a random 30% | 7,611 | 46.4% | **69.1%** | **69.1%** | 26.7% |
| summed flows: a random 50% | 5,467 | 46.7% | **94.1%** | **94.1%** | 5.1% |
| summed flows: every neighbour (control) | 10,814 | 46.9% | 100% | 100% | 100% |

The masks stop the first attack and make no difference at all to the second. Noise that sums to zero over time is removed by
summing over time, and a device that tells all its listeners the same thing can be overheard through any one of them. Hushgrid
draws a separate, lasting secret for each edge. Its rates fall below the constant guess because the attack trusts estimates that
are all mask; a wiser attacker would ignore them and score the constant's rate. These two attacks are only a comparison, and not
the test of hushgrid's own promise.

## What we kept

Exchanges between neighbours on a directed graph, weights that conserve mass, and masks that decay and sum to zero for each
device. What we dropped is the feedback loop. Hushgrid totals the fleet at many prices at once, so there is no step to tune and
the rounds hardly depend on the fleet's size. It pays with messages of tens of columns instead of two, and with a coordinator.
