# CO2: a nomination that was posted after a gate changed that gate's import

Status: fixed. Found by an independent test of the pass, the commit and failover.

**How it showed.** The leader was killed at a gate. A nomination for the next period came 0.7 s later, and the closed interval imported 80 kW for 150.

**Cause.** A post covers no closed interval, but an interval also looks at its period's end and at the period after. A late leader found those in all posts.

**Fix.** A post of nominations names the first gate that was open. While an earlier gate has no record, the posts that it replaces are kept, and that interval goes by them.

Ignoring the late post would not have done, since the store had already dropped what it replaced. Only the view before the newest gate is kept: any older interval is past its deadline, and a long outage would fill the store.

**Test.** `test_a_closed_gate_looks_ahead_only_to_what_was_nominated_before_it` in `tests/console/test_closed_gates.py`.

**Cost.** A post has one more field. A console of 0.4.0 does not set it, so its posts act as before. An auditor of 0.4.0 drops the replaced posts, so a late post that replaces a whole earlier one is answered as pending.
