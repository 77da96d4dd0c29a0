# K38: two copies of a home's machine put two bids under one seal

Status: open

**Found by.** A reading of the threat model.

**How it showed.** Two real hosts with one key joined one pass with different bids. Their sealed rows differed by exactly the difference of the bids.

**Cause.** A seal follows from the host's key and the pass alone. Only the host's journal keeps a second bid out, and a copy has its own.

**Tried.** Nothing was built. The seal must depend on a salt that the host derives from its bid, and the auditor must get that salt. It opens a set after a restart, or on another replica, from its log alone.
So the log would need every salt: at 8 bytes each, 3.2 MB a pass at 400,000 homes, where a whole interval now takes 60 kB. It also needs a new protocol for the pass.

**Test.** `tests/privacy/test_cloned_host.py` is expected to fail.
