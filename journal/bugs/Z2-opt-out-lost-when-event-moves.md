# Z2: an opt-out was lost when its event moved

Status: fixed

**Found by.** An independent test of the home's page, in a browser on a running deployment.

**How it showed.** The event was called again with an earlier start, and the home took part with no word.

**Cause.** The opt-out was tied to the event's start.

**Fix.** It holds for any event that overlaps its hours. If none does, and there is another within a day, the owner is told. See [lasting choices](../design/lasting-choices.md).

**Test.** `tests/services/test_opt_outs.py`, and `opts_out_of_an_event_that_is_then_moved` in `tests/pages/test_owners_choices.py`.
