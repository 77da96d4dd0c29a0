# P13: an altered operator reads a home by leaving it out of alternate intervals

Status: open

**How it showed.** In a model, a week at 50,000 homes gains 4 points on the victim's usage and 19 on its response.

**Cause.** Each interval needs one exact total, the crowd changes slowly, and the operator can make any home seem absent.

**Tried.** Four cures were modelled. Each fails, or breaks the promises on price and balance: see [one-exact-set.md](../design/one-exact-set.md#what-a-chosen-home-still-loses). The auditor names a home that is dropped often, which is no cure.

Two refusals were then built into the real auditor's rules, and run on 3,000 homes. These are the intervals that were refused.

| it refuses a set that | 2% crash | 0.04% crash | the plain attack | the attack, adapted |
|---|---|---|---|---|
| drops a home twice in two hours | 41 of 48 | 1 of 48 | 22 of 48 | none, with one absence of an hour in three |
| differs from the last by under 20 homes | none | 37 of 48 | 24 of 48 | none, if 25 of the operator's homes leave too |

**Why no refusal can work.** The operator makes a home absent by dropping its messages, so every other node sees just what it would if the home had crashed.
One crash may not make an interval stale, and the record must have the exact total of the rest. So both totals are published, and in a steady fleet their difference is the home.

**Test.** `test_p13_a_home_is_not_read_by_leaving_it_out_of_the_next_interval_of_a_steady_fleet` in `tests/findings/test_p9_p11_p13_a_chosen_home.py` is expected to fail. It takes the extreme case of a crowd that does not change.
