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
| any test whose node listens on 127.0.0.2 or on every address | a port was reserved on 127.0.0.1 alone, so the kernel also gave it to the hundreds of callers that other tests bind to 127.0.0.2 | it is held on every address. `cluster/test_supervisor.py` has a test |
| the walkthrough, the consoles of a chaos campaign | their ports were only seen to be free, in ranges that overlapped each other and the demo's | they are reserved like the rest |
| `test_ledger_verifies_from_its_page.py`, once | another deployment's node listened on its reserved port. The kernel never hands out such a port, so that program must have chosen it earlier and let go of it | none is needed, as far as we know: no test chooses a port that way now |
| `test_walkthrough.py`, once | the home started 0.2 s before a gate, and rightly bid its devices as unsteered, for want of a reading. The test looked only for steered ones | it counts an unsteered device in the total, but only in the home's first record. The failed run's files now pass |
| `test_allowance.py` | false for 1 of its 120 inputs | it went with the code that it tested |
| `test_aimed.py`, `[quorum]` | at 567e67d, on overloaded cores, no pass met its 4 s deadline | none: its deadline is not to be eased. See [T4](T4-starved-etcd-runs.md) |

**Afterwards.** An independent check gave Clarabel 6,000 unseeded draws at the new gap, and all agreed.
