# Extra copies of a late record

They bought only speed, and were taken out before any release had them.

| test | what it guarded | now |
|---|---|---|
| `test_only_the_first_repeat_has_copies_and_only_once_nine_tenths_have_replied` | the number of copies | gone with its subject |
| `test_a_record_that_is_lost_three_times_takes_no_longer_than_one_that_is_lost_once` | what they gained | likewise |
