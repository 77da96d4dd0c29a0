# A look stood for too few homes after an outage

**Found by** reading the code of the look, during the work on speed.

**How it showed.** When many homes came back, the look put the window where the smaller fleet's price would be. That could cost a second pass, in an interval that was slow already. No price was wrong.

**Cause.** The leader scaled the sample up to the homes of the last record.

**Fix.** It scales further by as much as the drawn cells have grown since that record.

**Test.** `test_a_look_stands_for_the_homes_that_have_come_back_since_the_last_record`, in `tests/protocol/simulated/test_look.py`.
