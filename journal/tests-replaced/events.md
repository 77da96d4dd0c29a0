# Benchmarks of events and members whose setting changed

No test was deleted.

| the old run | the promise that it guarded | what guards that now |
|---|---|---|
| `closed_loop.event_on_processes` had a period of 3 s, which is shorter than a failover | An event outlasts its leader | The same run at 10 s. `--period-s 3` gives the old one |
| `members` had no concentrator, two emulators and a period of 30 s | 10,000 members need no copied file and no restart | The same steps and checks, with a concentrator for each cell, five emulators and 60 s. [The run without them failed](../design/members.md#what-failed) |
| `devices.fleet` clamped each battery at full | No battery passes its limits | The same check, with no clamp, and with the losses of cycling counted |
| `closed_loop.event` also played five hours' notice | None | It plays a deeper cap instead |
