# E9: after a restore, `settle` knew of no earlier chain

Status: fixed

**Found by** an independent test of events and pay, on real processes.

**How it showed.** The old chain's ledger was called forged, and the new one alone paid 0.00 for 50.00.

**Cause.** Earlier chains were known only from files beside the authority's folder, which no backup had.

**Fix.** `settle` reads no such file. The charter has the number of chains and every key that ever signed, and the index notes
each ended chain's timetable. For a chain that 0.3.0 ended, the ledger's own gates give the timetable, and its signatures confirm
it.

**Test.** `test_a_restored_authority_knows_of_the_earlier_chain` in `tests/authority/test_pay_across_chains.py`, and
`tests/authority/test_earlier_accounts.py`.
