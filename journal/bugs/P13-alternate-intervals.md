# P13: an altered operator reads a home by leaving it out of alternate intervals

Status: open

**How it showed.** In a model, a week at 50,000 homes gains 4 points on the victim's usage and 19 on its response.

**Cause.** Each interval needs one exact total, the crowd changes slowly, and the operator can make any home seem absent.

**Tried.** Four cures were modelled. Each fails, or breaks the promises on price and balance: see [one-exact-set.md](../design/one-exact-set.md#what-a-chosen-home-still-loses). The auditor names a home that is dropped often, which is no cure.

**Test.** `test_p13_a_home_is_not_read_by_leaving_it_out_of_the_next_interval_of_a_steady_fleet` in `tests/findings/test_p9_p11_p13_a_chosen_home.py` is expected to fail. It takes the extreme case of a crowd that does not change.
