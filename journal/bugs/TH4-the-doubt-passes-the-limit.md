# The doubt in the residual let returning homes pass the limit

Status: fixed

**Found by** an independent test of the fix to SC18, which caused it. No release had it.

**How it showed.** A gateway returned with cars that had been plugged in meanwhile. The import was 600 kW with a limit of 450, and the record said 431.

**Cause.** The doubt took up real new load, and was withheld only if the last reading was already over the target.

**Fix.** The doubt's step is cut off where the guessed import would pass a target, a guard or either limit whose price has not been paid. That made the rule about the last reading needless.

**Test.** `test_new_load_of_homes_that_return_passes_no_limit_or_target`.

**Cost.** At a binding target, heavy homes that return curtail the others for one interval.
