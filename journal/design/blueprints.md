# The Home Assistant blueprints: write only a change

**The problem.** By reading: any unit but W was taken for kW, "wait" on a charger's number in amps became its least current, the device was written every 10 s, and a frozen sensor was sent as fresh.

To write only a change, an automation must know whether it is following a setpoint.

| option | outcome |
|---|---|
| A helper entity that holds the state | Each owner would have to make one for each device |
| One long run that loops on `wait_for_trigger` | Not built. It misses a message that comes during a write |
| **Restart on each message, and ask whether an earlier run is still waiting for its lapse** | Chosen. The automation's own `current` attribute says so |

Handing back every 10 s was also a retry. It is now repeated hourly, and when the number becomes available. A device with a watchdog of its own needs the repeats, so they remain as an input.

Both blueprints were run in Home Assistant 2026.2.3's own automation engine, with events in place of MQTT. The tests play them in a stand-in, since Home Assistant needs a newer Python than the project does.
