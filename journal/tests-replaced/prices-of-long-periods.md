# Prices of long periods

`test_periods_of_any_spelling_and_length_are_read_by_their_starts` in `tests/services/test_day_ahead.py` guarded that the end of a period such as
`04:00-08:00` is not taken for an offset. It also pinned a fault: the price of those four hours held for only the first.

It is now `test_periods_of_any_spelling_and_length_hold_from_their_starts_to_their_ends`, with the same files. It expects each price in every hour of its period.

**Second reading,** from the diff alone. It is stricter: the same files must now give all 24 hours.
