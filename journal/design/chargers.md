# Chargers: take what is needed, and steer only what has told its time

**The problem.** Tests made from public bug reports showed that one unused field, such as a frequency in `Hz`, cost a whole message. Chargers that take only watts were never steered, and those
that answer no pings were dropped every 40 s. A register that read 0 was "nonsense", which handed a waiting car back to full current. Four known issues were left from guesses at a charger's clock and registers.

## Schemas

| option | outcome |
|---|---|
| Keep the `ocpp` package, and skip its validation | Its handlers take fields as keywords, and its answers are built as dataclasses. So a missing or an extra field still raises, in both directions |
| Relax its schemas case by case | Mends the examples, and not the kind |
| **Read frames with `json`, and pick the fields** | Chosen. The framing is two `match` cases. The tests still hold all that we send to the schemas, through npm's `ocpp-rpc` and the `ocpp` package |

Further reports gave further cases: one `meterValue` in place of a list (lbbrhzn/ocpp#1144), an empty `sampledValue` (#466), a key with no value (#2032), and empty values on connector 0 (evcc-io/evcc#18109).

## The form of a profile

The charger's own answer is not enough: an ABB Terra refuses the stack level that it advertises (evcc-io/evcc#15493). So the answer only orders the forms, and each is tried until one is accepted.
A transaction gets a profile of its own beside the default, since some chargers apply a default only to the next one. That doubles the calls. A profile for the transaction alone would not hold a car that comes while the link is down.

**Rejected: `Relative` profiles,** which evcc offers as a choice. Their `duration` counts from a moment that the charger picks, so only `validTo` could end them, and a charger that refuses absolute times may ignore that too.
It would then hold a car at zero for ever if the agent died. Such a charger is reported, and bid at what it draws.

## The clock

A charger that had just booted used to be steered with no time told. If it then charged at a limit of zero, its profile was put off by a day. That took three flags, and held a charger that was only slow to stop for a day.
Now a transaction is fixed load until there is a timestamp. The old journal argued that this gives the same wrong power. It does for one interval, but a charger that draws sends meter values, and those have timestamps.

## Energy

A register below `energy_kwh` may be the session's, and may change to that of the charger's life. Across a long silence that looks like a charge. A step now counts only if five minutes could have given it, give or take 1 kWh.
We considered counting five minutes' worth of a larger step. It leaves a car short by up to 0.7 kWh at 7 kW, and a charger that meters every 15 minutes would overshoot anyway. The cost: two tests of hourly readings now give the car more.

Counting from every lower reading failed on paper for a charger that sends two registers in turn: nothing would ever count. So one low reading is passed over, and the second shows a new start.

**What no design can tell.** A change of register that is smaller than such a step, and other load on a station's only meter, send the same registers as a charge. [Its power, and its number of connectors, can tell some apart](../bugs/K15-a-cars-energy.md).

## Power

A status and a power may disagree. Some chargers freeze their power as they stop, and others keep a wrong status while they draw. Believing either one breaks the other kind, so the register decides.

## Patience

Only one call may be open, so 60 s for every call would let a charger that ignores `TriggerMessage` go unsteered for minutes. Profiles get 60 s, and other calls 10 s. Silence is counted in rounds of 20 s, and not by the clock, so that a pause of the agent drops nobody.

From a new command to its profile at a charger on loopback takes 67 ms at the median and 103 ms at worst, of 30. That is the adapters' poll of 0.1 s. A SunSpec battery takes the same.
