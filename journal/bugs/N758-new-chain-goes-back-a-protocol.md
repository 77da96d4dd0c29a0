# N758: a new chain put cells back on their earlier protocol

Status: fixed

**Found by** a reading of the code, during an independent test of the operator's tools.

**How it showed.** It was not seen on a market. A cell that had switched at interval 50 would speak its old protocol for a new
chain's first 50.

**Cause.** `new-chain` carried the terms over to the new intervals, but not the switches.

**Fix.** Each cell begins a new chain with its newest protocol.

**Test.** `test_a_new_chain_begins_with_the_protocol_to_which_each_cell_had_switched` in `tests/authority/test_chain.py`.
