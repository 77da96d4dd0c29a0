# Tests changed with the rules of pay

| old test | promise | guarded now by |
|---|---|---|
| `test_settlement.py` expected no credit for its stale interval, and had an xfail that expected one | Each credit follows from the ledger, to the cent, and a script agrees | The same tests, with that interval paid, and `test_a_stale_interval_costs_no_member_and_pays_none_who_sat_its_event_out`. The outside check's D46 goes by the same rule |
| `test_programme.py` gave `programme --used` after `new-chain`, and had an xfail without it | Two chains of one month share its events | `test_two_chains_of_one_month_share_its_events`, and `test_a_new_chain_is_refused_until_the_board_says_how_many_events_its_month_has_had` |
| `test_a_month_that_is_settled_anew_after_the_change_moves_the_next_ones_start` first settled with `--so-far` | Settling anew moves the next month's start | The same test. It first settles in full, since a look now binds nothing |
| The xfail `test_a_home_that_is_paused_through_an_event_claims_no_credit` | A paused home is not paid | `test_a_pause_is_an_opt_out_in_an_event_and_at_no_other_time` |
| `test_how_an_event_went_is_read_from_the_records_even_once_the_newest_has_dropped_it` compared the whole outcome | The outcome follows from the records | The same test, with the new fields too |

## Review

A model that wrote none of these changes compared the old tests with the new. It also paused homes and stopped the auditor through an event on real processes, and each credit was as the docs say.

| row | verdict |
|---|---|
| A stale interval, two chains, a pause, and an event's outcome | Stricter |
| Settling anew | As strict |
