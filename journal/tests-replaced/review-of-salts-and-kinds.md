# Changed tests and arguments: salted seals, kinds of home, pay and posts

A model read these changes.

| test or argument | verdict |
|---|---|
| The expected failure on an idle charger as cover, now in `test_kinds_of_home.py` | Narrower. The successor holds only from 3,000 homes, under protocol 11, for a home with its own host |
| The expected failure on a set without a device's other owners, likewise | Narrower. A gateway's homes have no kind, and nor do fewer than 100 |
| `test_two_bids_never_go_under_one_seal` | Stricter: it must now pass |
| The stand-in's total, compared without salts | As strict: the bound is the same |
| Five weakenings that now run without salts | Each still shows that its defence is needed, but only for protocol 10 |
| Frames' numbers, releases in `status`, a join's files, the setpoints' copy | As strict |
| `test_a_change_that_no_node_took_is_missed_after_a_restore` | Stricter. A replica out of reach is still expected to fail |
| Rows of totals; a post as the gate closes | As strict |
| What is left of N906 | Sound: no node can know of a change that reached none |
