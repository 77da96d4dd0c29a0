# Tests that changed with [the suite's layout](../design/the-suite.md)

No test was deleted. Many moved, and kept their names but for a bug's number at the front, so `git grep` finds them.

| the old test | the promise that it guarded | what guards that now |
|---|---|---|
| `tests/transport/test_links.py`, whose nodes listened on 127.0.0.1 | A flood of callers is bounded, and each bad caller is counted once | The same tests, with the same counts and waits. The nodes listen on 127.0.0.77, where no other run's node calls |
