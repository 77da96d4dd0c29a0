# CO4: a post was answered with a gate that it missed

Status: fixed. Found by an independent test of the pass, the commit and failover.

**How it showed.** With a sync of 0.3 s, a generator that was out from gate n ran in n. An event from n got 202, and never ran.

**Cause.** The console knew which gate was still open once the store had the post, but only prices and the grid's readings used that.

**Fix.** `console/closing_gate.py` serves every post. If a gate closed meanwhile, the answer waits for its record and goes by it. An order that is refused at the later gate gets 400. A substation's reading is not called `used`. If the store's answer was lost and the post was made again, the first try's gate is the one that is checked.

**Test.** The four tests that use `racing` in `tests/console/test_closed_gates.py`.

**Cost.** A post that races a gate waits up to 2.5 s, and gets 424 if the record takes longer, as it does in a large fleet.
