# A test changed when the outlook began to leave out outliers

| old test | promise | guarded now by |
|---|---|---|
| The xfail `test_a_home_among_file_gateways_is_not_read_after_four_hours_of_false_prices`, with false prices near the cap | It shows an open way to read a home | The same xfail, with false prices of 350. Those near the cap no longer move the outlook in four hours, but these do, so the issue stays open |

## Review

A model that wrote none of these changes compared the old tests with the new.

| row | verdict |
|---|---|
| False prices of 350 | Sound. The change keeps an open issue in sight, where the old price would have hidden it |
