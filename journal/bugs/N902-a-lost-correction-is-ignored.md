# N902: a lost correction was ignored when it was entered again

Status: fixed

**Found by** an independent test of the fixes to pay, on real processes.

**How it showed.** `settle` paid 50 kW for 5. No release had that.

**Cause.** An account counted as whole, though the loss came after the change that brought it back.

**Fix.** None does if the newest changes may be lost.

**Test.** `test_a_lost_correction_counts_though_it_goes_back_to_an_earlier_kw`.
