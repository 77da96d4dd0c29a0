# Tests changed with the posts' gates and copies

| old test | promise | guarded now by |
|---|---|---|
| `console/test_reading_after_an_outage.py`: three cases in which a reading counted at a gate that had closed | the last reading before a gate counts | The same test. Two of those cases asserted the bug, and now assert that the reading does not count. The fast clock's reading still counts, once its coordinator reports the error. Each case also checks the answer's `late` |
| `console/test_restored_posts.py`: five tests that posted for gates which had closed, and looked there | posts move with a backup, and not to a new chain | The same tests, at the first open gate |
| `console/test_page.py`: `posted_controls` | the page posts what was asked | The same helper, over every order that waits and not only those of interval 0 |
| `services/test_meter.py`: the fixture's gates went on closing while its ledger stood still | no MQTT reading replaces a newer one | The same tests, with the market's clock before the next gate. A new test closes that gate |
| `console/test_signed_posts.py`: `test_a_routine_change_of_key_loses_no_post_and_takes_over_none_of_a_thiefs`. Its subject, signing again, is gone, and its directory could not say that a key was superseded | a routine change of key loses no post, and a thief's do not count | `ledger/test_posts_survive.py`, with the real commands: `test_a_renewal_loses_none_...`, `test_a_stolen_keys_posts_...` and `test_whoever_finds_a_superseded_key_...`. One thing differs: a thief's post from before the change is void only if the key is revoked as stolen |
| `console/test_reissue.py`: `test_the_schedule_and_the_feed_repeat_...` | a stale schedule is reissued at the deadline, with the reason | The same test. Its console now sees a leader before the fault. One that never has may hold an old backup, and `test_catching_up.py` requires a 424 of it |
