# N778: Correcting a new chain's first gate starts pending terms early

Status: open

**Found by** an independent test of the board's tools.

**How it showed.** Envelopes were signed for 20 days on. `new-chain` named a first gate in 40 days, and was run again with tomorrow's. The envelopes then held from tomorrow.

**Cause.** Terms start at an interval. `_carried_over` folds all from before the first gate into interval 0, so their dates are lost.

**Why it is open.** No fix was tried, for lack of time. It needs the dates to be kept until that gate has passed. Until then, sign the terms again after such a correction.

**Test.** `test_terms_keep_their_start_if_a_new_chains_first_gate_is_corrected`, in `tests/authority/test_terms.py`, which is expected to fail.
