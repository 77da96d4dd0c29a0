# The fuse by the phase

## The problem

The fuse was one sum in kW. A car on one phase got 32 A on 3 × 25 A, since 7.4 kW is less than 17.25 ([the report](more-real-devices.md)).

## The rule

There is one more limit, on the fullest phase, and each device counts against it by a share of its power. The same code cuts bids, duties and commands for both limits (`rooms.py`).
A charger is told a current, which is the same on however many phases the car uses. So one share covers chargers of one and three phases, and a car that uses fewer.

| option | why not |
|---|---|
| Each device names its phase, and each phase has a room | Owners seldom know it, and a wrong answer is unsafe. The cost of doing without is that two devices on different phases share one room |
| Cap a car's `max_amps` at the fuse | It ignores the oven on the same phase |
| Cut only in the guard | The ledger would count 32 A for a car that gets 20 |
| With no readings by the phase, spread the house evenly | A 3 kW kettle is 13 A on one phase, and would count as 4 |
| Take `main_fuse_kw` to be of three phases | 17 kW may be 3 × 25 A or 1 × 75 A. Old files keep their meaning, and get a warning |

## What failed

The rest of the house was first the meter's fullest phase, less the current of every device that it includes. Two simulated homes showed that wrong:

- With devices on different phases, that takes more off a phase than is on it. One of six random homes reached 46.7 A.
- A car on one phase of a three-phase charger was taken off at a third of its current. Beside 12 A of other load it was cut to nothing, so its share was never learnt, and the ledger was 8.6 kW off for all of 20 intervals.

Now the devices are taken off in the most even way and in the most uneven, and a car also as if on fewer phases. That gives a span, and the rest stays as it was while it fits.
That car is then counted right from its third interval. In 86 random wirings of a car, a battery and a heat pump, each over six intervals with a steady house, no phase passed 25 A.
In 60 more, with panels too and with the house's load jumping, 59 passed 25.6 A only for the one second before the meter showed a jump. The other stayed at 26 A for 11 s more, with a car on one phase of three.
On real processes, with a meter over MQTT and over SunSpec, a 32 A charger got 20 A beside 5 A on each phase, and 10 A once an oven came on.

## What is left

- The span is no proof. Load that comes on at another phase, and is no larger than a device's own current, can be mistaken for it until that device moves.
- No real meter or charger was tried.
