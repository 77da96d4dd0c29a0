# What the fixes cost in time

Each bug's file has its own cost. Together, at 50,000 homes on one machine, in three runs of each commit by turns:

| commit | median clearing | worst interval | CPU |
|---|---|---|---|
| 1d261a5 | 1.74 to 1.80 s | 2.07 s | |
| c96a34d | 1.75 to 1.85 s | 2.83 s | about 6% more |

The fixes since then have not been timed at 400,000 homes.
