# What the fixes cost in time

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

None of this has been timed at 400,000 homes.
