# Gathering in place of gossip

> **Superseded in part** by [prepared-pass.md](prepared-pass.md). The cell now plans the tree, and a proof has replaced the certificate.

## The problem

The first version ran even-split gossip in the open rounds. At 50,000 homes it sent 275 kB and used 1.95 ms of CPU a home,
in 220 rounds an interval. The aim was 100 kB at eight times the size, and 20 kB beyond that. The cause is structural. Gossip
removes about a bit of disturbance a round, and must get from masks of 450 GW down to a fraction of a watt a home, some 47
bits, on every edge and in every column. On the imposed graph of diameter 45 it needs 16,500 rounds
([masking and ratio consensus](masking-and-ratio-consensus.md)).

## Options

| option | rounds a pass | what else |
|---|---|---|
| gossip, four neighbours a round | 55 to 61 | every device ends with the ratio. Needs 16 canaries |
| gossip, one neighbour a round | about twice that | about half the bytes, and twice the round trips |
| smaller masks | one fewer for each bit given up | not tried on the cluster: it spends privacy |
| gathering along shortest paths | 15 or 16 | exact, so two canaries do, and mask size is free |

Both are weights in one engine (`consensus/open_rounds.py`), with the same running sums, masked inputs, recovery and certificate. The same
commit at 400,000 homes with only the weights changed to gathering sent 15.4 kB a home and cleared in 5.1 to 5.3 s at worst.
[Performance](../../docs/performance.md) has the two side by side at 50,000 homes.

## The choice

Gathering is the default, and `fanout = 4` in a coordinator's `[tuning]` still gives gossip. What is given up: only the reader
ends with the ratio, not every device. Nothing used that, since devices act on the committed record alone. Privacy rests on the
secret rounds and is the same for both: a masked input is safe to show to anyone, so the coordinator may even choose the routes.

Three details mattered.
- **Routes are found after the roll call**, by the coordinator, in 45 to 55 ms at 400,000 homes. We considered a fixed tree, which costs
  nothing per pass. But a few percent of agents are absent at every one of nine levels, so much of the mass would never reach the
  reader. Having each host search for itself would have made the work quadratic.
- **Each change is sent twice**, and late mass is forwarded again. An edge may change only once, so no later total would make up
  for a loss. What is still on an edge at the end is settled as a cut edge, so loss costs no pass.
- **Gossip falls back to gathering** after a failed certificate, when a fifth of the deadline is gone, or when a total is within its bound of zero.

## Wrong guesses

- We first let gossip call a total "zero" when it was within 100 units an agent, which is its own rounding floor. The independent
  checker found wrong prices within minutes: 9,246 for 9,514 on steep supply, and a fresh record for a shortage of 87 mW. Now only
  an exact total may be read as zero.
- We meant to double gossip's rounds after each failed certificate. With 20% loss that ran into the deadline in the simulator.
