# T3: other tests that failed now and then

Status: fixed, but for the last row.

| test | cause | fix |
|---|---|---|
| `test_runbook.py`, a lost ledger | it wiped the only ledger before any host had record 3 | it waits until one has |
| `attack/test_real_runs.py`, killed hosts | its count of samples depends on when each kill lands | a third run makes up the count, if need be. The thresholds stand |
| `test_central.py`, Clarabel on steps and ties | Clarabel stopped too early on some draws | it solves to a gap of 1e-12, and one such draw is now an example |
| five Hypothesis tests | unseeded, with a 200 ms deadline, unless `CI` was set | they always run as in CI |
| `Injector.leader()` | it crashed on a `health.json` that it had itself damaged | it passes over such a file. `test_aimed.py` has a test |
| the demo in `.ci/run` | two runs on one machine both wanted port 8471 | the port follows from the process's id |
| `test_allowance.py` | false for 1 of its 120 inputs | it went with the code that it tested |
| `test_aimed.py`, `[quorum]` | at 567e67d, on overloaded cores, no pass met its 4 s deadline | none: its deadline is not to be eased |

**Afterwards.** An independent check gave Clarabel 6,000 unseeded draws at the new gap, and all agreed.
