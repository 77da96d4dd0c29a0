# A home keeps its limits, and bids what it measures

## The problem

The home agent trusted plans over measurements. Tests made from public bug reports showed it on a running market, with every record fresh:

| case | counted | true, or allowed |
|---|---|---|
| a car that needs 20 kWh in two hours, beside 12 kW of load | 23 kW | a fuse of 17 |
| the same car on an envelope | 11 | 4.2 |
| a meter that includes the car | 7.86 | 4.18 |
| a car on one phase of three | 11.54 | 4.18 |
| a battery that takes 0.5 kW | 5.5 | 1.0 |

Panels that were held at zero went on offering the sun that they last had. Earlier entries called that, and the car below its least current, impossible to mend. They assumed that a duty may pass a limit and that a hold is never lifted.

## What was chosen

Everything is above the adapters, which only report power and pass on commands.

**Limits** (`limits.py`, `guard.py`). Duties are cut at the gate, by their peak and not their mean. Between gates the room is worked out from every reading, and setpoints are cut to it.
- *Cut only at gates* was the old rule. An oven then overloads the fuse for up to five minutes.
- *Stay cut until the next gate* is simplest, but a kettle costs a late car five minutes. *Ease at once* rattles a charger with each cycle of a hob. The tightest room of the last minute does neither.
- A first patch counted only duties against the room, and ignored the sun and a battery. We let a car lean on both, since the guard now covers a cloud.
- Since no duty passes, a car plans on the room that the house leaves, and not only on 60% of the fuse. Otherwise it waited, and was late for nothing.
- The first version let a car go when its hold expired or its home was paused, and it then ran flat out past the fuse. Commands to a charger and an inverter are ceilings, so those are now given one whenever their own default would not fit.
- Amps were rounded up, so that no car was late. That passes a limit by up to 69 W, so they are rounded down where there is no room.

**Following** (`following.py`). Two misses, and a device is bid anew.
- *Let it go, and bid it as fixed load*, as for a silent device, was the obvious cure. But a charger that is let go runs flat out, past the fuse, and a car on one phase would never answer the price again.
- *Cap its bid at what it reached* fails for that car: told 3.68 kW on three phases, it gets 6 A for part of the time, and draws 1.2. So a device that falls short is also told more, in proportion. If two commands give the same power, that is a ceiling, and the proportion is dropped.
- A device that does something else is still told what the price calls for, so trying it again costs nothing. It must *move* towards a command to be believed. Otherwise a charger that always runs is cleared at each cheap interval.
- A cap must be lifted to be tried, and that costs one wrong interval. For a battery that never charges those are intervals 0, 1, 14 and 39 of the first 45.

**A meter that includes devices** (`metering.py`).
- *Subtract the latest readings* fails when a charger reports every 30 s: as it starts, the house seems to jump by 11 kW, and the guard stops the car. So the rest is held at its last steady value, as far as the devices' spans allow.
- Finding out compares steady moments, and tries each set of the devices that moved. It was tuned on 18 simulated houses of three hours each, like `busy_house` in `tests/devices/test_measured_bids.py`:

  | rule | intervals with a wrong finding, of 648 | seconds over the fuse, of 194,400 |
  |---|---:|---:|
  | each set that fits within 10% votes | 76 | 4,913 |
  | log-odds, with the rest of the house either quiet or switching | 31 | 1,007 |
  | and a device that is cut gives no evidence against | 37 | 2,344 |
  | **and instead such a device may be making up for the house** | **23** | **1,036** |

  Votes took a cooker for a slow heat pump, and then hid that cooker from the guard. Plain odds lost a battery, which the guard turns down just as the house draws more, so that the meter stands still.
  Ignoring only that evidence was worse, since a coincidence could then never be undone. The last rule's errors were all in the first six intervals. On 18 other houses it had 52, all in the first 14, and 1,979 seconds.
  Even a house with the right finding throughout spends 5 to 160 s over the fuse: its meter reports every 1 or 10 s, and its devices ramp. No device was wrongly blamed for not following.
- The guard at first stopped such a car within a second, before any steady moment, in every interval. A device that is in doubt now has the benefit of the doubt until the next steady moment.
- A device that never moves gives no evidence. Nudging it would break a fresh setpoint, so it is *bid* at half its power for one interval, and the market stays balanced.
- A meter above 1.2 times the fuse was "nonsense", which blinded the guard in just the overload that it is for. It is now believed up to twice.

**The sun** (`sunlight.py`). The limit is lifted once an interval, until the output levels off. That replaced three guesses: the last bid, the bid before a restart, and ten seconds' grace after a start.
The plan was to bid the probe's energy as fixed. It is not, since a fixed part would be commanded all the time as well. At 3 s in 300 it is 1% of the panels' power, and 5% on the slowest inverter.

**Relays.** With silent relays, a suspension and a clock that is set look alike, and need opposite acts. No design tells them apart, so relays that report are heard first, and the manual has the rest.

**One reader** (`system/mqtt_readings.py`) serves homes and the grid's meter. It uses the standard library's JSON, which bears what firmware writes, where msgspec refuses the whole message.

## What is left

- A gateway's duties still pass an envelope: only its owner knows which can be cut, so the owner is told.
  A setpoint below the bid would have the ledger count less than the home draws. Leaving the home out would count none of it, and free its other devices from the envelope.
- What is learnt of a device's response is lost at a restart, which costs two intervals.
