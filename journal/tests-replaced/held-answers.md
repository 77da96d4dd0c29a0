# Held answers

| old test | what it guarded | what guards it now |
|---|---|---|
| `test_homes_act_at_once_and_answer_later_and_date_their_acts` | Every host acts at once, holds its answer for 0.25 ms a host of its cell, and says how long | The same test, with the same tolerance. Homes now hold for `HOLD_S_A_HOST`, which is 0.75 ms, and generators' hosts not at all |
