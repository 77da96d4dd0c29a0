# K55. Clocks that are ahead use up the future

Status: open

- **Found by** a reading of the manual.
- **How it showed.** Coming intervals get stale records.
- **Cause.** Clocks that agree are believed.
- **Why it is open.** A limit by the auditor's monotonic clock can't tell a false step from a true one, or from a suspension, and after a boot it has nothing to go by. In the true cases the market must catch up unaided. No fix was built.
- **Test.** `test_a_power_cut_after_which_most_clocks_are_ahead_uses_up_no_interval` is expected to fail.
