# Lost prices, units and pay

| test | what it guarded | what guards that now |
|---|---|---|
| `test_the_mark_is_hashed_stored_and_exported` | The mark's `end` | The same test, of the mark's stretches |
| `test_an_auditor_that_hung_up_as_an_older_release_does_is_asked_again_at_the_gate` | No mark for an older auditor, as `price_posts is None` | The same test, of `auditor_takes_marks` |
| `test_unsigned_posts_are_adopted_once_at_the_upgrade` | All that was posted is adopted | The same comparison, without `price_posts`, which consoles now get too |
| `test_a_known_unit_gives_the_true_price[EUR-8.5]` | `8,5` under `price (EUR)` is per MWh. That was a guess | `test_a_currency_alone_is_no_unit`: it is refused, and 85 is read |
| `test_backups_lost_disks_and_new_keys_among_the_boards_commands_change_nothing` | The register is as confirmed after any restore | The same stories and seeds. A restored register now holds changes as if the service had run, so the board runs `hand-over` after `recover`. A real auditor ends that hold itself, and the test's stand-in does not |
| `test_accounts_and_credits_are_as_they_were[True]` | A backup of 0.3.0 gives the same credits after `recover --directory` | The same test. Its sheet now has `--restored`, since no auditor vouched for that directory |
| The xfail `test_a_home_whose_line_fails_between_its_act_and_its_word_is_not_named` | Such a home is paid. No record can know that in time | `test_late_receipts.py`: the next record names it, a later one credits it, and `settle` pays |
