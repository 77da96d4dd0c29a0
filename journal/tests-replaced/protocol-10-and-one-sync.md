# Tests changed with the end of protocol 10, the one sync, and the new delivery

| old test | promise | guarded now by |
|---|---|---|
| `test_ven.py`: plain orders until the auditor is upgraded, a change that waits for that, and a leader that skips lists | A supplier is followed beside an auditor or leader of 0.3.0 | Ended: such nodes no longer run. What 0.3.0 had followed is still inherited |
| `test_following.py`: two tests of an auditor of the last release. `test_posts_survive.py`: an auditor that hangs up as an older release does | Records have no field that 0.3.0 refuses | Ended |
| `test_deposits.py`: only a hang-up by a running replica counts as an older release's | A proxy with nothing behind it is no auditor | `test_a_hang_up_is_no_answer` |
| `test_late_receipts.py`: a claim waits for an older auditor, and outlasts restarts | A late receipt outlasts restarts | The same story, in which a patch holds the claim back |
| `test_graph.py`, `test_new_homes.py` (xfail), `test_cloned_host.py` (xfail) and two lines of `test_kinds_of_home.py`, under the first protocol | Protocol 10 is as 0.3.0 had it | Ended. Their cases for protocol 11 stand, and `test_switching.py` has the refusal |
| `test_switching.py`: no switch from 10 to 11 while a server may not speak it | The same | The same test, from 11 to a next protocol |
| `test_later_additions.py`: only a pass's frames take a new number | The same | The same test, which changes the constant in `frames.py` |
| `test_old_setpoints.py`: a journal that can't be read left the home with no setpoint | An old setpoint is not kept fresh | The same fault. The home now follows the new record, since its passes are in memory, and the test checks that it is that record |
| `test_wait.py`: the third, the spread and the rush | A lost record is sent again soon, a queue gets no copies, and one host can't move the time | The new `test_wait.py`, for the new rule |
| `test_faults_together.py`: a slow disk that is still saving the last record made the clearing take over 4 s | It keeps its place, and the fault did strike | The same story. It has one sync fewer, so over 3 s shows that the fault struck |

## Review

A model that wrote none of these changes compared the old tests with the new. It also read the tests that changed with the look, the
times, the sparse beacons and the trips to the auditor.

| row | verdict |
|---|---|
| A journal that can't be read | It was weaker: with the passes in memory, it reached neither handler of that error. `test_nor_does_it_in_a_host_that_has_joined_no_pass` fails without either |
| `test_wait.py` | It pins the new rule as closely. A crowd's lost record is sent again later than before, as [the design](../design/delivery.md) says |
| Those that have ended | They tested only protocol 10, or a node of 0.3.0 |
| The others | As strict |
| No row: four tests of `auditor/test_auditor.py` now run up to the append, and not for one job | As strict. A request may no longer read the log first |
| No row: `test_a_beacon_may_have_more_fields` has its unknown field one place later | As strict |

One rule of the check has changed since. An emulated home that crashes is kept down until its record. If that came after the next gate,
the home was counted as healthy there, and as wrongly left out. Its fault now lasts until that gate's interval: see `test_gather.py`.
