# Tests changed with the one judge

A seed tells another story once any message changes, so the tests that needed a seed's own story are now scripted.
All but the last two scripts are in `tests/protocol/timing/test_no_time_to_spare.py`. Each checks that its fault struck.

| old test | promise | guarded now by |
|---|---|---|
| Seed 301314 with `--cells` | A record that came too late takes no effect after a power cut as it is saved | The test of the same name. It fails if `from_the_journal` ignores saved setpoints, which was the seed's bug |
| The xfail of seed 301072 with `--cells` | A host of generators that never bids adds under 20 s | The xfail `test_a_host_of_generators_that_answers_and_never_bids_adds_under_20_s` |
| The xfail of seed 7200107 with `--grid` | A directory in mid-clearing costs no interval | The xfail `test_a_directory_in_mid_clearing_costs_no_interval_that_one_pass_would_clear` |
| The xfail of seed 94200003 with `--grid` | A pass that begins late leaves out no lossy home | The xfail `test_a_home_that_loses_messages_is_in_any_fresh_record_of_a_leader_that_comes_late` |
| The xfail of seed 94100172 with `--cells` | The last home of a tiny cell costs no interval | The xfail in `test_tiny_cells.py`, which was there already |
| The campaign's spoiler "acts on an old record" | No device goes back to an older record | `test_a_hosts_calls_never_go_back_or_change_their_mind`, since that rule is now the judge's own. The spoiler "gives up after the record" guards what is left of `in_order` |
| The campaign's `right_setpoints` with no period | A stale device holds, cut to the limits of its present bid | The same rule. On a second act on one record, the present bid may be [the next gate's](../design/one-judge.md#two-failures-of-the-default-campaign). `test_with_no_period_a_record_that_is_acted_on_again_…` refuses every other value, and that one on a first act. The review below does not cover this row |

## Review

A model that wrote none of these changes compared the old tests with the new.

| row | verdict |
|---|---|
| Seed 301314 | As strict. It failed when `from_the_journal` was made to ignore saved setpoints |
| The four expected failures | They state the same promises. Three check that their fault struck. The test of tiny cells was not read |
| "acts on an old record" | As strict for the rule. Its test gives the calls to `Calls` directly, and not through a campaign's history |
