No test was deleted. These were changed.

| old test | the promise that it guarded | what guards that now |
|---|---|---|
| `simulated/test_who_acted.py::test_the_auditor_signs_no_fresh_record_that_misstates_who_was_enrolled` | as its name says | The same test and assertion. The leader now builds its lists from runs, so the lie is planted there |
| `simulated/test_receipts.py::test_only_the_hosts_own_receipt_for_that_record_counts` | a concentrator can't make up a receipt | The same assertion. Each lie is now also put into the bundle, with and without spoiling that |
| `fleet/test_directory.py::test_a_further_concentrator_a_site_or_a_note_is_news_to_no_home` | such a change alters no roll | The same test. A draft no longer names a concentrator, so it checks that the signer has named two |
| `outer/test_later_additions.py::test_a_beacon_may_have_more_fields` | a later field is skipped | The same test, with the later field after the beacon's new one |
| `protocol/test_record_lists.py::test_a_record_of_400_000_homes_stays_small…` | the size of a record | The same limits, with a real `Fleet` in place of a namespace |
| `simulated/test_ended_keys.py::test_a_host_that_has_missed_records_under_an_ended_key_catches_up` | as its name says | The same test. The size of a batch is now set in two places |
| `authority/test_cells.py::test_the_rolls_share_out_the_fleet_and_name_only_their_own_brokers` | a roll names only its pair | The same test, which now also checks which broker is first |
