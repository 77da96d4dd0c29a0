# N958: `chain-end` named a chain that had never run

Status: fixed

**How it showed.** An independent test of the board's tools, on real processes: after `new-chain` had been run twice, `settle` asked for a ledger that never was.

**Cause.** `chain-end` took the chain before the present one.

**Fix.** It skips any that was given up before its first gate.

**Test.** `test_the_end_that_the_board_gives_is_not_taken_for_that_of_a_chain_that_never_began`.
