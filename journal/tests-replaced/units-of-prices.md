# Tests replaced when a price's unit became required

| old test | promise | guarded now by |
|---|---|---|
| `test_day_ahead.py`: `test_prices_that_look_per_kwh_need_their_unit`, `test_cents_per_kwh_with_no_unit_are_not_taken_for_a_tenth`, `test_a_currency_alone_is_no_unit`, and the xfail `test_nor_are_they_on_a_day_of_high_prices` | A file's prices per kWh are not read as per MWh | `test_no_unit_is_guessed_from_the_size_of_the_prices` there. It has those sizes of price, and now refuses every one |
| `test_posted_prices.py`: `test_prices_that_look_per_kwh_need_their_unit` and `test_so_do_prices_that_could_be_in_cents` | Nor are a post's | `test_prices_are_kept_per_mwh` and `test_no_unit_is_guessed_from_the_size_of_the_prices` there |

## Review

A model that wrote none of these changes compared the old tests with the new.

| row | verdict |
|---|---|
| Both | Stricter. Each size of price that was tested is still there, or one of its kind, and none may be guessed |
