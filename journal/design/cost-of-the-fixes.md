# What the fixes cost in time

> **Superseded** by [speed-of-the-pass.md](speed-of-the-pass.md).

Each bug's file has its own cost. Together, at 50,000 homes on one machine, in three runs of each commit by turns:

| commit | median clearing | worst interval | CPU |
|---|---|---|---|
| 1d261a5 | 1.74 to 1.80 s | 2.07 s | |
| c96a34d | 1.75 to 1.85 s | 2.83 s | about 6% more |

And later, in three runs of 12 intervals each:

| commit | median clearing | worst interval | CPU |
|---|---|---|---|
| c96a34d | 1.82 to 1.86 s | 2.25 s | |
| 6e11c96 | 1.86 to 1.95 s | 2.18 s | about 4% more, which is within the runs' spread |

And with the protocol's version 8, in which hosts are asked about every record, likewise:

| commit | median clearing | worst interval | CPU |
|---|---|---|---|
| b2b75f1 | 1.79 to 1.86 s | 2.33 s | |
| 3d388dd | 1.89 to 1.91 s | 2.19 s | about 2% more, which is within the runs' spread |

Those fleets are on large hosts. That round was not timed where each home is a host.

With N290 to N403, but before the proof of [L1](../bugs/L1-one-member-sets-the-price.md), which has its own figures, likewise:

| commit | median clearing | worst interval | CPU |
|---|---|---|---|
| fd8d51c | 1.92 to 1.99 s | 2.67 s | |
| 61dc837 | 1.86 to 2.07 s | 2.31 s | the same, within the runs' spread |

At 400,000 homes, with 12,500 to a host and so without that proof, likewise:

| commit | median clearing | worst interval | CPU | bytes for a home |
|---|---|---|---|---|
| b2b75f1 | 4.49 to 4.52 s | 5.05 s | | 8.3 kB |
| 9e7f43c | 4.38 to 4.90 s | 5.62 s | about 3% more, which is within the runs' spread | 8.5 kB |

The hypervisor held back the cores in the slowest run. No interval was stale, and `hushgrid check` passed all six runs.

And with the protocol's version 9, in which grants are signed and receipts are checked before a pass is opened, likewise:

| commit | median clearing | worst interval | CPU | bytes for a home |
|---|---|---|---|---|
| 9e7f43c | 4.30 to 4.67 s | 5.23 s | | 8.5 kB |
| 936620e | 4.62 to 4.76 s | 5.20 s | the same, within the runs' spread | 8.5 kB |

Again none was stale, and `check` passed all six. Version 9 has not been timed where each of many homes is a host, and its costs grow with the number of hosts.
