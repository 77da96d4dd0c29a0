# K55. Clocks that are ahead use up the future

Status: open

- **Found by** a reading of the manual.
- **How it showed.** Coming intervals get stale records.
- **Cause.** Clocks that agree are believed.
- **Why it is open.** A limit by the auditor's monotonic clock can't tell a false step from a true one, or from a suspension, and after a boot it has nothing to go by. In the true cases the market must catch up unaided.
- **Failed attempt.** We held the auditor's time to its monotonic clock since its start, plus 10 s. In the simulator:

  | story | as it is | with the limit |
  |---|---|---|
  | most clocks step ten periods ahead, and the auditor keeps running | 10 intervals used up | 1 |
  | the same, but the auditor restarts too | 10 | 10 |
  | all restart two periods behind, and their clocks are then set | 2 stale, and then fresh | stale until the story's end |

  It also failed 19 of the first 139 tests of clocks. A clock that is set after a boot is the commoner case, so it was taken out.
- **Test.** `test_a_power_cut_after_which_most_clocks_are_ahead_uses_up_no_interval` is expected to fail.
