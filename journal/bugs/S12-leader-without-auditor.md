# S12: a leader that could not reach the auditor kept the lead

Status: fixed

**How it showed.** Cut off from the auditor alone, it wrote stale records, though its followers could have cleared.

**Cause.** The lead moved only for the hosts that a coordinator reached.

**Fix.** A coordinator that no auditor answers counts as reaching nobody, so it gives way to one that is answered.
At first that took 7 s, and the outside check's lane `auditor`, with its deadline of 8 s, still lost an interval. The leader now pings after 1 s, and not 4, unless it has asked about seals, which may take that long.

**Tried.** Resigning whenever an interval can't be cleared makes the lead go round for ever: see [handing-over.md](../design/handing-over.md#the-auditor-is-part-of-the-reach).

**Test.** `tests/protocol/leadership/test_cut_from_the_auditor.py`.

**Cost.** Each coordinator pings the auditor.
