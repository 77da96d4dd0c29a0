# SunSpec: read first, and steer second

**The problem.** A connection began by trying the device's control, so a device that could not be steered was never read, and was bid at 0. The library's scan read and parsed every model,
so one odd model ended it for good. Each interval wrote to an inverter even when it was to follow the sun.

## The scan

| option | outcome |
|---|---|
| Catch the errors of pysunspec2's `scan` | The models after the odd one are still lost. Public reports have a refused model 714 (sunspec/pysunspec2#89) and a model 803 of the wrong length (CJNE/ha-sunspec#62), and we need neither to read a power |
| **Walk the headers, and read only the points that are wanted** | Chosen. The layouts, the types and the Modbus client are still the library's |

A point and its scale factor are read in one request, since Fronius changes its factors as it runs. A device that refuses that span is asked point by point.
A refusal means that the point is absent. "Busy" does not, or a busy battery would be read as idle.

**A wrong guess.** We took any state of charge for a battery. A Kostal inverter with no battery lists model 802 full of zeros (evcc-io/evcc#31535), and would have lost its control as a hybrid.
So a model counts only if its charge or its rating is above zero, and any other number comes before a zero.

## Hybrids

The battery's power comes from model 802, from a DC port of its type in 714, or from the inputs that Fronius labels `StCha` and `StDisCha` in 160. Failing those it is the output less the panels' inputs.
The panels are the rest of the output, and not their own DC power. That puts the inverter's losses on them, and keeps the home's total true.

## Meters

Makers disagree on the sign: evcc's template for SolarEdge negates it, and that for Fronius does not. The maker's name chooses, and `sign` overrides it.

## Writes

A timeout must end 20 s after its interval, so a steered device needs one renewal an interval. A longer timeout would spare that, and break the promise that a setpoint lapses.
A renewal waits for the last 10 s, by when the next record has usually replaced the hold. An inverter that follows the sun gets no writes.
The timeout is tried once, and not on each connection. A device that fails that trial was written to every 30 s, which is 2,880 trials a day. It now gets under 40 on the first day, and 24 on each after.
