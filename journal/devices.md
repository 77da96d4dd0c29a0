# Devices: who keeps them safe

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
- It gave a device that had been faulty at the gate its placeholder bid, and so turned a working solar panel down to nothing. Now only devices that bid a range are resumed.
