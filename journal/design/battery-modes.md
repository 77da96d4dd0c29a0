# Batteries with only modes, and other devices that members own

## The problem

Few home batteries take a setpoint over SunSpec. evcc steers some fifty makes, but only by mode. In its templates at bf828a75, 53 switches have a case for normal, 51 for hold and for charge, and 16 for discharge.

## What evcc does

From its source and its documentation. No real one was run: Debian and conda-forge have no package, and building it needs Go modules that could not be had.

- A mode takes effect at the next update, every 30 s, just after the meters are read. So a reading stands for the 30 s before it, and a decision is up to a minute late. The reserve has that margin.
- A mode is dropped after 60 s with no message. That is the only thing that lets a battery go when the agent dies.
- `hold` became `holddischarge` in evcc's commit 7ae9deb2, with no alias. Published pages have both. A setting would have been wrong after each upgrade, so the agent tries each until evcc echoes one.

## The bid

It is a step from each mode's power to the next, under the label that stops an envelope from cutting a step. A ramp would have put most setpoints between two modes, and so would have tripled the writes.
Alternating can't fit a 5 kW battery under an envelope of 4.2 kW, because limits hold at every instant.

## Following a setpoint

One day at the real period, with a kettle and clouds, on two seeds. The error is the day's energy in each direction.

| band | setpoints from prices: error | changes of mode | setpoints anywhere in the bid: error | changes |
|---|---|---|---|---|
| **20 s of full power** | 0.6% | 180, 182 | 3.2% | 605, 582 |
| 40 s | 0.3% | 164, 167 | 6.4% | 442, 444 |
| 60 s | 1.5% | 147, 139 | 7.8% | 387, 373 |

A wider band saves few writes, against the guess. With 20 s and setpoints from prices, the absolute errors add up to 6 to 7.5% of the energy by the interval, 2.6 to 3.5% by the quarter hour, and 1.2% by the hour.

## Keeping to the home's own power

A battery's exact limit depends on what the price makes the other devices do, and would rise with the price, which no row can. So discharge is bid against the load that runs at any price.
Going by the present load would have promised a car's 7 kW at the very gate at which an event stops the car. Charge is bid against the present surplus, and the guard cuts both by readings.

A battery that follows the house moves with the meter, so the agent can't find out whether the meter includes it. In a test it switched between 0 and 2 kW every second. So such a home must state `includes`.

## Heat

A tank keeps one draw in hand, since no model knows when a shower comes. Its relay fails closed. Cooling is heating with the temperatures negated.
It has no setting for the sun: 2 kW of it moves a room less in an interval than the margin of 0.1 °C, though the closest room came within 0.03 °C.

## A fleet in an event

A first run kept 96% of the cut with four modes and 65% with three, and under hourly prices the fleet imported 1.5 MW more in the event's hours, with or without an event.
The cause is the envelope. On the rural grid only 26% of the batteries have a `max_kw` that fits it, since the median envelope is 3.3 kW. The others began the evening 25% full, where with setpoints they were 94% full.
With no envelopes they were 78% full. Their plan still counted on charging, and their page had nothing to say but that they waited for cheaper power.

Now the plan knows, the page says so, and `charge_kw` states a lower power that the inverter is set to. Lowering `max_kw` instead would have understated the discharge too.
These are single runs of `benchmarks.devices.fleet rural 2`, with a cap of 0 ([raw results](../../benchmarks/results/battery-modes.jsonl)). The plan's change was not measured by itself.

| batteries | flat prices: cut, kW | hourly: cut | hourly: mean import in the event |
|---|---:|---:|---:|
| setpoints | 3,233 | 439 | 3,546 |
| four modes | 2,886 | 723 | 4,965 |
| four modes, with `charge_kw` | 3,311 | 461 | 3,577 |
| no discharge | 1,994 | 456 | 5,565 |
| setpoints, no export | 2,006 | 391 | 5,507 |

So a battery with no discharge mode loses its 38% because it can supply only its own house. It keeps 99% of what setpoints give under that limit.

The benchmark once clamped a battery's power, to stop a finding of "above full". That hid no fault of the product. The plant was given each interval's mean power, and so missed the losses of charging and discharging in turn.
It now counts those, has no clamp, and finds no limit broken.
The first run also showed batteries below their reserve. Holding them there, even in sunshine, and giving the stand-in each battery's own losses ended that.
