# K38: two copies of a home's machine put two bids under one seal

Status: fixed

**Found by.** A reading of the threat model.

**How it showed.** Two real hosts with one key joined one pass with different bids. Their sealed rows differed by exactly the difference of the bids.

**Cause.** A seal followed from the host's key and the pass alone. Only the host's journal kept a second bid out, and a copy has its own.

**Fix.** In protocol 11 the seal also depends on [a salt](../design/kinds-of-home.md) that follows from the bid. A deployment of 0.3.0 has the bug until its board switches.

**Test.** `tests/privacy/test_cloned_host.py`. Its case for protocol 10 is expected to fail.
