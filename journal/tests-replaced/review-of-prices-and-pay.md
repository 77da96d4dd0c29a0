# Review of the changed tests and open bugs of prices, events and pay

A model read the changes up to 23517510. It did not run these tests.

| test or argument | verdict |
|---|---|
| `test_the_mark_is_hashed_stored_and_exported`, `test_nor_do_later_prices_hide_their_loss` | Stricter |
| `test_an_auditor_that_hung_up_as_an_older_release_does_is_asked_again_at_the_gate` | As strict |
| `test_unsigned_posts_are_adopted_once_at_the_upgrade` | As strict. It leaves out only a derived field |
| `test_a_known_unit_gives_the_true_price[EUR-8.5]` | Changed on purpose: that file is now refused. K11 gives the cost |
| `test_backups_lost_disks_and_new_keys_among_the_boards_commands_change_nothing` | Same seeds and checks, with a `hand-over` added. The journal says so |
| `test_accounts_and_credits_are_as_they_were[True]` | Same checks, with `--restored` added. The journal says so |
| The xfail `test_a_home_whose_line_fails_between_its_act_and_its_word_is_not_named` | Its successor checks pay. The line is down for 1.5 periods, not 2, but both ways, and it still outlasts the next record |
| K11: requiring a unit would refuse the feeds of 0.3.0 | Sound. But a feed in whole cents is never refused, so it is not "soon mended". The README has that case |
| K14: pauses and stale intervals | Sound as a choice of rule. The second rule needs the rate divided by the fresh share, not raised by the stale one. N907 is also left |
| K25: an operator can withhold receipts | Sound |
| N749: `new-chain` can't count the events | True only if the ledger is lost. It could also require `--used` |
| N853, marked fixed | N902 and N906 are left |
| N854, marked fixed: nothing records what 0.3.0 settled | Partly fixed: see N904. `zone` knows the old zone, so it could note the month's start, or warn |
