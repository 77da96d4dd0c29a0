# R1: terms that were signed for a later day began tonight

Status: fixed

**Found by** an independent test of terms and envelopes, on real processes.

**How it showed.** The board signed envelopes of 11 kW from a day 30 days ahead, and then `terms --fee 10`. After midnight, homes
with 3 kW were scheduled at 11 kW. `--envelopes` alone started a pending fee in the same way.

**Cause.** `terms` filled in whatever was not given from the last terms in the directory, whenever those were to begin.

**Fix.** A change starts from the terms in force on its own day, and sets only what it names, there and in all later terms. A fee
still replaces later fees, as the manual says, since that is how a mistake is taken back. The report now lists what is to come and
what was replaced. No format changed: each set of terms only needs a higher version than those before it.

**Test.** `tests/authority/test_terms.py`: `test_no_change_alters_an_earlier_moment_or_what_it_does_not_name` plays random changes
against a table of days.
