# A safe default for homes and gateways

Superseded in part by [the facts that a home's file must give](required-facts-of-a-home.md).

**The problem.** A file could leave out what the fuse or the ledger depends on: the fuse's phases, what a meter includes, or a bid's check. The docs of 0.3.0
allow all three, and boxes upgrade themselves. A home that refused to start would keep no fuse at all.

## A fuse in kilowatts

| option | result |
|---|---|
| Keep it as a sum, and warn | A one-phase car gets 32 A on 3 × 25 A |
| Always take three phases | On 1 × 35 A a car gets 11.7 A less the house, so nothing once the house draws 1.3 kW |
| Three phases from 11 kW, with the whole house on one | On 1 × 63 A, a house of 5 kW [stopped the car and the heating](../bugs/N883-an-assumed-fuse-stops-the-heating.md) |
| Three from 11 kW, but for the usual fuses of one. All but cars are even | 20 A beside 5 A on each of 3 × 25 A. A 3 kW kettle on the car's phase still makes that 34 A, until its owner answers |
| The whole house on one phase while any car may draw, but for the heating's duty | Safe. But on 14 kW, beside a house of 9, a due car on three phases got nothing, where 0.3.0 promises it 5 kW |
| The same, only for a car on fewer phases | Under 12 kW, [a house of 2.8 left a due car nothing](../bugs/N1035-an-assumed-fuse-starves-a-car.md) |
| The same, but a duty gets what an even house leaves. Just 3 × 10, 13 or 15 A is three too | Beside the kettle a car that can wait gets 12 A. One that is due, or on three phases, still makes 34 A with that kettle |
| **The same, for a car on three phases too** | Now that a duty is spared, that starves none. One that can wait gets 12 A beside the kettle, where it had 20 |

It applies only to a home with a car, since no other device is affected.

## A meter with no `includes`

| option | result |
|---|---|
| Take it to include everything | The fuse is passed by the whole power of a device beside it |
| Guess from the readings' levels | A meter at 5 kW with a car at 3.7 kW is a house of 5 or of 1.3. Either guess is wrong in one of them |
| **Believe only an export, and test the rest at once** | Panels are right from the first bid. Three loads are right from the fifth interval |

Before, the first test came in the third interval, and each other device's 24 intervals later.

## Readings that stop

| option | result |
|---|---|
| Wait for `silent_after_s` | Ten minutes over the fuse |
| Shorten its default | Not built. A plug that reports every five minutes would be silent most of the time |
| Stop every device while no meter shows the fuse | Not built. It alone is sure, but a lost meter would leave rooms cold and a car empty |
| **2.5 times the longest gap of the last hour, and then only duties** | 10 s for an inverter, and 30 s for a meter, on real processes |

The longest gap, and not the usual one, since many sensors report on change and once a minute besides.

## Heating that has yet to begin

| option | result |
|---|---|
| Keep its whole rating free for the whole stay | Not built. On 1 × 25 A beside a 3 kW pump, a car would plan on 1.7 kW all year |
| Its energy for the stay, drawn flat out | On 5 kW, a car with 20 kWh to get in 12 h was due at once |
| **A modulating pump's steady need, and the rest flat out** | That car waits. Four that were short beside a pump or a tank are ready |

The loss is taken off the car's time, and not its power. A lower power is spread over the stay, so the margin would be gone by its end.

## Retries

A device that fell short was bid in full after 12, 24 and 48 intervals. A battery that would not charge put the ledger 5 kW off each time.
Now the bid keeps its cap and only the command passes it, by a tenth of the cap and the full power together, and at least 0.5 kW. A smaller step is within a
device's usual error, or below what an inverter takes. The ledger is then off only once, by that step, when the device has been mended. A battery with modes has no step.

## A gateway's file with no checks

Requiring checks, or a last line `end`, would leave out every agent of each gateway that follows 0.3.0's docs, at its first gate after the upgrade. So the host uses one more sign instead:
agents with no rows after the one that the file ends on. The cost is that a gateway which omits its last agents on purpose loses one more, until it gives them a row of 0 kW or writes `end`.
