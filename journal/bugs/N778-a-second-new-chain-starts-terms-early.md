# N778: correcting a new chain's first gate started pending terms early

Status: fixed

**Found by** an independent test of the board's tools, on real processes.

**How it showed.** Envelopes were signed for 20 days on. After `new-chain` for 40 days on, and again for tomorrow, they held from tomorrow.

**Cause.** Terms from before a first gate were folded into interval 0, which lost their dates.

**Fix.** They stay apart, and the authority notes their starts in the directory. So does `terms`, for a day before the first gate.

**Test.** `test_terms_keep_their_start_if_a_new_chains_first_gate_is_corrected` and `test_so_do_terms_that_are_signed_between_the_two`.
