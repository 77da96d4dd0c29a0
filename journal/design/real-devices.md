# Real devices without glue

> **Superseded in part** by [chargers.md](chargers.md) and [sunspec.md](sunspec.md). The OCPP and SunSpec adapters were rewritten.

Someone who tried the agent as a new household found that every device needed a script of its own, that 42 W was bid as 42 kW, and that
our OCPP side had only ever met its own library. These are choices of design, tested against simulators. None has met hardware.

## SunSpec

- **`pysunspec2` or `pymodbus`.** The second is asynchronous, but would leave discovery, scale factors and "not implemented" to us. The first
  has the SunSpec Alliance's own models, in 2.6 MB. It blocks, so its calls run on threads, with 2 s for each request.
- **The simulator uses neither.** Its registers are laid out by hand, so a wrong offset on one side fails a test, and it runs wherever a home does.
  Both sides still have one author's reading of the signs. That is the first thing to check on hardware.
- **The device's timeout is a condition.** MQTT has a last will and OCPP a duration, but a register stays written. So the timeout goes with each setpoint and is
  read back before the control is switched on. Zero means "never", so the least is 1 s. We first checked it only when steering. A device without one
  would then have been bid as flexible again after each retry, so it is now tried on connecting.
- **We leave `ChaGriSet` alone.** Charging from the grid can break a subsidy's terms, and no timeout would undo our change. A battery that forbids it is reported.
- **Solar has no register for what it could give.** Always limiting it to its setpoint would ratchet it down, since each bid would offer the last limit. Adding headroom
  would bid power that is not there, and still hold it to a passing cloud for five minutes. So full output gets no limit, and a binding limit keeps the last free reading.
  The cost: a rising sun can pass an envelope until the next gate, and the first bid after a long curtailment may be too high.

## Readings

No range tells 12 W from 12 kW. So a power or energy on someone else's topic must name its unit, and our own topics have theirs in their name. The
range is the second defence: a meter's default fell from 50 kW to 25, and `main_fuse_kw` lowers it further. evcc moved its battery's topics, so the preset takes both.
Its topics and signs are from its documentation.

## SG-Ready

A charger below its least current runs for part of the interval. A compressor can't, and must stay on or off for ten minutes, which is two intervals.
If only the adapter knew that, the pump would ignore committed setpoints. So the adapter gives the model a reading, `held`, and the model bids a fixed power meanwhile,
and looks that much further ahead for the band. On the margin it rounds down, since a setpoint that an envelope has cut must not be passed.
In 12 simulated days, with setpoints at either end of the bid or drawn, the room kept its band, and the pump was on exactly when its setpoint was `max_kw`.

"Off" is normal operation unless the owner asks for a block. A relay has no timeout that we can set, and one that is stuck on "blocked" freezes a house.

## OCPP

`tests/devices/ocpp_peer/charger.js` has all four habits that were reported, and checks each message against the schemas.

| it | we now | and not |
|---|---|---|
| takes no call before its boot is accepted | wait for its first word, or 20 s, and send the profile again after each boot | wait for `BootNotification`, which a charger that only reconnects never sends |
| has only stack level 0 | try 1, then 0, and keep what worked | always use 0, which replaces the owner's own profile |
| meters only energy | work out power from the register, over at least 20 s of its own clock | drop the reading, which a car with a problem is bid at |
| waits for a card | send `RemoteStartTransaction` if the owner gave `start_tag` | always start, which would unlock a charger on the street |
