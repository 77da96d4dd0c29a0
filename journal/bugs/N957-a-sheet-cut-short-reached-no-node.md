# N957: a sheet that was cut short never reached the auditor

Status: fixed

**How it showed.** An independent test of the board's tools, on real processes: `invite --from` met a full disk and was run again. After a restore, `settle` paid the old kW.

**Cause.** Members' commands saved the register in a way of their own, with no note of unfinished work, and told the auditor only of news.

**Fix.** They check, save and tell the auditor as every other command does, each time.

**Test.** `test_a_sheet_that_was_cut_short_reaches_the_auditor_when_it_is_given_again`.
