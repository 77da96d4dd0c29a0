# Every device reaches the price

> **Superseded in part** by [prepared-pass.md](prepared-pass.md). The totals are now proved, and a device whose ratio differs says that it can't tell.

This was written before seals. A device's ratio is now sealed, and the operator supplies the terms that unseal it. So what follows is a check against bugs:
with both the totals and the terms forged, a price of 59 became 4,982, and every device agreed.

## The problem

The idea of hushgrid is that devices converge on the price among themselves. At `fec1eb0` none ever held one: the coordinator read
the totals and told them. So a coordinator that committed ten times the price, by a bug or on purpose, was obeyed.

## What a device needs

A device's ratio is not yet the fleet's total, because homes that fell silent took masks and mass with them. Only the coordinator
knows that correction, so the record carries it, as `ratio_terms`. The terms for the canaries have the true totals taken off
already. A device's canaries then come out as its own error, and it needs no list of who took part.

## Getting the ratio to every device in a tree

| option | verdict |
|---|---|
| put the reader's ratio in the record | free, but then nothing comes from a neighbour, and the coordinator could invent it |
| send it back down the tree | edges are directed, so the tree has no way back |
| a second tree, outward from the reader | one crash cuts off a branch, and 2% of homes crash. It also needs routes from the coordinator |
| **each device passes it on once, along all its out-edges** | built. It needs no routes and no retries: a device misses it only if all its in-edges fail |

The other three were judged on paper. Only the two bracketing columns, the canaries and the weight travel. The reader's host signs them, and sends
its certificate along, since the directory lists no host's key. A host passes it on in batches 10 ms apart, or every frame would set off six more.

The reader is a generator if there is one. A pass can't do without the generators anyway, so a home's crash never loses the ratio.

**Devices do not wait for it.** They act in every case in which only the ratio could object, so waiting would buy nothing.

## What it costs

400,000 homes, 24 intervals, standard faults without control loss. Old and new ran in turn on an idle machine, three times each. The new
side also has all else that has changed since, such as checksums and the state machines.

| | worst, s | median, s | CPU, ms a home | kB a home |
|---|---|---|---|---|
| seed 23: `fec1eb0` | 3.23, 3.09, 3.23 | 2.35, 2.46, 2.52 | 0.111 to 0.118 | 11.4 |
| `9a5cec5` | 3.23, 3.29, 3.37 | 2.58, 2.75, 2.77 | 0.125 to 0.137 | 14.0 |
| seed 29: `fec1eb0` | 3.40, 2.87, 3.21 | 2.50, 2.42, 2.43 | 0.117 | 11.5 |
| `1cc6c10` | 3.20, 3.15, 3.07 | 2.63, 2.66, 2.59 | 0.130 to 0.134 | 14.0 |

The worst interval is the same within the noise, but the usual one is 8 to 12% slower. A profile of one host showed no single cause. We guessed at the
conservation check, but it was only about 3% of a host's CPU. It has since been made nearly three times as quick.

50,000 homes, 30 intervals, standard faults, at `1cc6c10`, on a shared machine:

| | gave the answer itself | own price within tolerance, lowest share | median, worst | kB, CPU ms a home |
|---|---|---|---|---|
| tree | 30 of 30 | 100% | 1.01 s, 1.95 s | 15, 0.32 |
| gossip | 30 of 30 | 100% | 3.77 s, 4.65 s | 109, 1.44 |

## What we got wrong

Our own tests of ten times the price, a wrong fill and forged totals passed at once. An outside test then got past the devices in five ways.

| the coordinator | why it worked | now |
|---|---|---|
| claimed a huge error bound | devices added it to their own doubt | they hold unless both totals stand clear of the bound, and a tree's bound is zero |
| left the terms out, or spoiled a canary's | "can't tell" raised nothing | a warning when most can't tell |
| marked the record stale, but kept its prices | devices looked at the prices and not the status | they hold |
| scaled the schedule, and not the totals | nobody added it up | they hold |
| forged the totals *and* the terms to match | the terms are its own word | **still works**, and so does a false `left_out` |

We also expected every device in gossip to be able to certify its price. In a small fleet whose total hardly moves with the price, a fifth could not: the
bound is fifty times the likely error. They report no price, and not a doubtful one.

## Left open

- The tree's ratio spreads before the commit. If that pass is then dropped, devices have seen a ratio of a set that was never committed. No attack reads it yet.
- Gossip's tolerance is a share of the homes' net demand at the top of the ladder. If batteries cancel that, the tolerance is half a watt, gossip fails
  its certificate, and the tree answers. An outside test saw gossip fall back in most of its small, odd markets.
