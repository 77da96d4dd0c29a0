# Devices: who keeps them safe

> **Superseded in part** by [limits-and-measured-bids.md](limits-and-measured-bids.md). Setpoints are now also cut between gates.

These are choices of design, made by reasoning and then tested. Only the figures were measured.

**Safety lives in the bid.** The market may pick any point of a bid, interpolate, or hold an old setpoint. So each
model offers only powers that are safe for a whole interval, and nothing downstream needs to know any physics. The
tests drive unclamped physics, written apart from the models, at both ends of every bid and between them, for a
day. The heat pump keeps 0.1 °C inside its band, which was enough for houses that leak up to 10% more or less than
their owners think.

**A charger's least current is not convex.** It draws nothing, or at least 6 A, and a bid can't say so. Rounding
down could make a car late, and rounding up could add 1.4 kW for each car at once. We bid the gap as a step, so only
a car on the margin lands in it, and that car charges at 6 A for part of the interval. OCPP schedules can say that
in one profile. Currents round up to 0.1 A. With the cars drawing those rounded currents, all 1,511 were ready.

**A setpoint must end without us.** A setpoint that is valid for long outlives its bid, and a short one lapses while
the next interval is being cleared, which may take 240 s. So a command ends 20 s after its bid does, and at each gate
the agent renews the held setpoint, cut to the new bid. MQTT setpoints are not retained, carry their end, and are
backed by a last masked input. Charging profiles carry a duration.

**The gate never talks to a device.** Adapters run on their own thread and leave readings in memory. On a running
cluster with a 4 s period, the home stayed fresh through 14 s of a frozen broker. With all coordinators frozen, both
devices held their setpoints, were handed back at the 13th stale interval, and followed again once the coordinators
woke.

**Retained readings are ignored.** They would make start-up quicker, but a state of charge from last week looks the
same as one from this second. The cost is that a home may bid as fixed load for its first interval.

## After a restart

An outside test killed a home in mid-interval. Its journal still held the setpoint, but nothing gave it to the devices, so a generator scheduled for 200 kW ran on
its default until the next gate. Our first mend had two faults of its own, which the next outside test found:

- It cut the setpoint to limits worked out for a whole period, from the energy that was left. A battery told -5.00 kW resumed at -2.49. The limits are now for the time that is left.
- It gave a device that had been faulty at the gate its placeholder bid, and so turned a working solar panel down to nothing. See the next section.

## A guess is not a setpoint

A device with a problem is bid as fixed load, at a guess. The market gives that back as its setpoint, the host saves it, and a stale interval holds it.
On a running cluster, a battery, solar panels, a heat pump, a car and a generator that were silent at one gate were all told 0 kW in the stale interval after it.

- *Resume only devices that bid a range* was our first mend. It covered one of three paths, and left out devices whose fixed bid was real, such as a car that must charge.
- *Remember in memory who was steered* fails across a restart, which is when devices are most often silent.
- *A flag on each bid and setpoint* changes two formats on disk for the sake of one kind of host.
- **Bid the guess under another name**, `solar (unsteered)`. The journal then holds no setpoint for `solar`, and the usual rule gives such a device its own default. We chose this.

The cost: a device that has a problem during a stale record loses the setpoint that it held, and runs on its default until the next fresh one.

## A known bid hides nobody

A restarted home bid 0 kW until its first reading, and counted towards `min_share`. An outside test restarted 39 homes of 40, and
read the last one's bid from the total. A home now sits out until some device has reported a believable `power_kw`. Any other
reading would leave the bid at `fallback_kw`. Every kind of device must have that reading, so none is shut out for ever.

The host keeps the setpoints of an agent that is left out, where it used to forget those of silent devices. So the household ignores
them until the next fresh one. A second restart in between forgets that, and the devices then hold their last real setpoint, marked stale.

A home that has been silent for an hour [now sits out too](../bugs/N13-silent-hour-counts-as-cover.md). One with [only an idle charger](../bugs/N12-idle-charger-counts-as-cover.md) does not.

## After a pause

A battery that held -5 kW was told 0 when its agent woke from 20 s of `SIGSTOP`. We guessed that it had looked silent, but that takes 600 s. The agent had worked out
its limits before reading what was waiting in its socket, and so from a state of charge that had since changed. The other direction is worse: a battery that had reached
its reserve during the pause was told to go on at -5 kW. Now, if the adapters have not run for 2 s, everything that uses readings waits 0.5 s for them.
Following the readings all the time would also mend this, but would send a charger a new profile for each one.

## When a setpoint turns stale

Marking it at the gate was simple, but every command then read `stale` for the 0.1 to 0.2 s that clearing took, and an alarm that rings every five minutes is ignored.
Waiting for the deadline would call a setpoint fresh for 240 s after its period. So it runs on, not renewed, for at most 10 s of its 20 s of grace, which is more than
the slowest clearing in the README (8.4 s). With no gate it gets 0.5 s.

The period ends by the timetable, and not one period after the bid: after a gate that came 3 s late, a setpoint had stayed fresh 3 s too long, and a gate can be 240 s late.
The home's clock can only shorten this, and is ignored if it is outside the interval.
