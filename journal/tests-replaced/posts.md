# Tests changed with the posts' gates and copies

| old test | promise | guarded now by |
|---|---|---|
| `console/test_reading_after_an_outage.py`: three cases in which a reading counted at a gate that had closed | the last reading before a gate counts | The same test. Two of those cases asserted the bug, and now assert that the reading does not count. The fast clock's reading still counts, once its coordinator reports the error. Each case also checks the answer's `late` |
| `console/test_restored_posts.py`: five tests that posted for gates which had closed, and looked there | posts move with a backup, and not to a new chain | The same tests, at the first open gate |
| `console/test_page.py`: `posted_controls` | the page posts what was asked | The same helper, over every order that waits and not only those of interval 0 |
| `services/test_meter.py`: the fixture's gates went on closing while its ledger stood still | no MQTT reading replaces a newer one | The same tests, with the market's clock before the next gate. A new test closes that gate |
