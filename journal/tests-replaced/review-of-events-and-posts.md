# Review of the tests changed with supplier events, verdicts and posts

A model read the diffs, up to 8926913b. No test was run.

| test | verdict |
|---|---|
| `console/test_ven.py`: a second VEN, an older answer, an event that cannot be called | As strict. Counts are still exact, the cap is read at the gate, and one case is added |
| `console/test_events.py`: how an event went | As strict. It still compares the whole answer |
| `services/page/test_events.py`: the verdict | Rightly changed: "cap kept" with no meter was the bug |
| `services/page/test_events.py`: `has_come` | Slightly eased. An error from `/api/schedule` is now waited out in every wait, not only the first |
| `devices/site.py`: posting prices | Weaker. It retries any 424, with no pause or limit. A ledger that never confirms now hangs the helper, where it failed. Since mended: it retries only a gate that closed during the post, five times at most |
| `console/test_reading_after_an_outage.py` | Two cases rightly reversed, one added, and `late` checked. The fast clock's case now needs a reported error. One reading moved from 290 s to 200 s, further from its gate |
| `console/test_restored_posts.py`, `console/test_page.py` | The same assertions, at an open gate or over all waiting orders |
| `services/test_meter.py` | Gates no longer close in the fixture, and one period went from 60 s to 3,600 s. The new test that closes a gate was not read |
| `console/test_reissue.py` | Narrower, as declared: the console must first have seen a leader |
| `console/conftest.py`, `console/vtn.py`, `protocol/simulated/test_events.py`, `test_stolen_keys.py` | Support code only. Nothing is eased |
| `console/test_signed_posts.py`: a routine change of key (deleted) | A weaker promise, as declared: a thief's post now outlasts `--superseded`. Its successors were not read |
