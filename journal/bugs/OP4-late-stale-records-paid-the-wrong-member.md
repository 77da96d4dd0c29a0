# OP4: late stale records paid the wrong member

Status: fixed

**Found by** an independent test of the board's tools.

**How it showed.** The lone auditor was down over an event. One member then moved out, and another got a home. The leaver got 0.00 of 30.00, and the newcomer 30.00.

**Cause.** An overdue stale record lists who is enrolled when it is written, and `settle` paid by that list. No leader has the directory of a past gate, so the record can't be mended.

**Fix.** Each cell's notes have the second at which each agent was enrolled and retired, so a restore brings them back. `settle` undoes the changes that came between a stale record's gate and its commit. It does not go by the dates alone: a board's wrong clock would then change the pay of every stale interval, and older homes have no dates. A second fault of the kind was fixed with it, which a later test also found (TT2): who sat out an event was judged by one month's part of the event.

**Test.** `tests/authority/test_settlement.py`: `test_a_stale_record_that_was_written_late_pays_those_who_were_enrolled_at_its_gate` and `test_who_sat_out_an_event_across_a_months_end_goes_by_the_whole_event`.

**Cost.** At most eight bytes an agent, in a part of the directory that only servers hold. The list of members has one more column. Changes that 0.4.0 made have no dates, and are paid as before.
