# What the fixes since ead538d1 cost

## Time

    python -m benchmarks.field --homes 10000 --emulators 22 --intervals 4 --idle-s 0 --seed 82217 --save figures.jsonl

Three runs of each commit, in turn, on 32 AMD EPYC cores that ran nothing else. A time runs from gate closure until the last device
has acted. All 24 intervals were fresh, and `check` was clean in every run.

| run | commit | intervals 0 to 3, s | left out, crashed homes included | peak GB |
|---|---|---|---|---|
| 1 | ead538d1 | 11.88, 5.98, 10.30, 12.22 | 242, 38, 248, 244 | 8.72 |
| 2 | 2c9661a2 | 10.62, 6.03, 13.15, 12.28 | 239, 24, 200, 202 | 9.62 |
| 3 | ead538d1 | 10.40, 5.74, 9.40, 10.08 | 239, 61, 246, 246 | 8.68 |
| 4 | 2c9661a2 | 10.76, 6.57, 14.44, 12.41 | 242, 24, 200, 202 | 9.60 |
| 5 | ead538d1 | 9.84, 7.01, 10.96, 10.35 | 247, 67, 247, 230 | 8.68 |
| 6 | 2c9661a2 | 10.45, 7.16, 13.67, 12.13 | 242, 25, 200, 202 | 9.60 |

**A run's slowest interval takes a quarter longer:** 13.7 s for 11.0, as medians of three. Memory rose by 11%, and CPU time did not.
Fewer homes are left out, which suggests that cells now wait for some that have crashed. The cause was not traced.

The same comparison at f5ed1f58, with salted seals and seed 93411, had 24 fresh intervals and six clean checks too.

| commit | each run's slowest interval, s | its median interval, s | peak GB | the auditor's CPU for a home and a pass, ms |
|---|---|---|---|---|
| ead538d1 | 10.86, 10.18, 10.96 | 9.61, 9.55, 10.01 | 8.7 to 8.8 | 0.10 |
| f5ed1f58 | 11.66, 11.53, 13.16 | 9.32, 10.58, 11.17 | 9.7 | 0.14 |

There the slowest takes 11.7 s for 10.9, as medians, and a fifth longer in the worst run. The seeds differ, so that shows no gain over 2c9661a2.

## Availability

- A dead generator delays one clearing by up to 30 s, where it took 5.
- Intervals whose confirmed prices are lost are stale, where they cleared at the config's price.
- After the auditor's log is lost, a leader may wait for every host or for an override, where it could fork the ledger.
- A console that may be behind answers 424.
- The auditor must be upgraded before the coordinators, where any order did.
- An outage that takes a third of one common kind of home, and few others, is stale, where it could show a home's response.
- A lone dead home delays a clearing by up to 1.1 s more.
- An empty etcd cluster needs a list of keys from the last day.
- After a restore of the authority, `settle` wants the newest sheet again if the auditor has restarted since the backup.
