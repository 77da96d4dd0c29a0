# FD5. A late echo passed for a queue

Status: fixed

**Found by** CI, at bb538cf4. No release had it.

**How it showed.** `hushgrid simulate --plain --seed 301307 --cells` left three healthy homes out. That story loses a tenth of the messages, and holds 2% back for 3 s.

**Cause.** One late echo completed an old round, so the cell took its rounds to need 3 s. It then repeated its asks only that often, while the homes' wait ran on.

**Fix.** A queue keeps its order. So a round that a newer one has overtaken is not timed.

**Tests.** That seed in `test_earlier_seeds.py`, and `test_a_round_that_comes_back_late_shows_a_queue_unless_a_newer_one_has_overtaken_it`.
