# P10: an altered operator taught one home other prices

Status: fixed

**How it showed.** It sent the victim late records, or a chain of its own. The victim then responded at prices where nobody else did, and was read exactly.

**Cause.** Each home kept a private memory of prices, and bid by it.

**Fix.** All homes bid by one outlook that the auditor signs. A home whose bid came from another sits out. [outlook.md](outlook.md) has the measurements.

**Test.** `test_a_home_bids_from_the_crowds_outlook_or_is_not_counted` in `tests/findings/test_p10_p12_p14_chosen_home.py`.

**Cost.** Announcements and records carry the outlook, and it follows prices an hour or two late.
