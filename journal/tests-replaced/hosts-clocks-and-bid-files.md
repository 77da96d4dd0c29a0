# Hosts' clocks, and bid files with no check

| test | promise that it guarded | what guards it now |
|---|---|---|
| `test_commit.py`: two lines that expected `log_in_doubt` in answer to `AskHead` | An auditor whose log is in doubt signs no head | The same lines. They expect a `SignedTime`, which has no head |
| `test_it_stays_at_a_line_of_zero_whatever_its_next_bid_would_give` | A generator that has lost its bid takes its line | `test_it_stays_at_its_line_whatever_its_next_bid_would_give`, with the same cases and two more |
