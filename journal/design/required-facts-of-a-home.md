# A home's file must give its fuse and what its meter includes

**The problem.** [0.3.1 guessed both](a-safe-default-for-homes.md), in about 280 lines. Five expected failures showed what was left. A car that was due
put 34 A on a fuse of 25, and a load behind a meter counted twice until it moved. The owner knows both facts.

| option | result |
|---|---|
| Keep guessing | No reading tells 3 × 13 A from 1 × 39 A, or a house of 5 kW from one of 1.3 beside a car |
| Refuse such a file everywhere | Not built. A box that updates itself would fail its trial and stay on the old release, and nobody would be asked |
| **Refuse it, except under a box, which runs the safe case and asks** | The box stays in the market, and its page says what to write |

## The safe case

| for | option | result |
|---|---|---|
| the fuse | Take the sum to be on three phases | Not built again. It is a guess, and it [stopped the heating](../bugs/N883-an-assumed-fuse-stops-the-heating.md) on 1 × 63 A |
| | **Steer a car at its least current** | It adds 6 A to a phase, and takes nothing from the heating. A car on one phase gets 16.6 kWh in 12 hours, so it may be late |
| the meter | Count each device beside it, but let a device's step explain the meter's, as 0.3.1 did while in doubt | With a car and a battery behind it, the house was over its fuse for 12 s in six intervals |
| | **Count each device beside it, and believe the meter at once** | At most 2 s over. The ledger counts those devices twice until the owner answers |

What 0.3.1 saved of its findings still stands in for a missing `includes`, so a box whose ledger was right stays right.

**What is lost.** Nothing notices any more when a given `includes` is wrong, as when a device is added later and is not listed. The file that `join` writes says so at its top.
