# K11: prices in cents per kWh, with no unit, passed as per MWh

Status: fixed

**Found by** a review of the project's own documents.

**How it showed.** A post or a day-ahead file of `8.5, 12.1, 24.0` gave a tenth of the true prices. A single `0.12` passed too.

**Cause.** The readers refused only three or more prices within ±2.

**Fix.** Prices with no unit pass only if they can't well be per kWh: all are whole numbers, or the largest is nearer to the usual price per MWh than to a tenth of it.
The usual price is the config's for a post, and the first outlook's 100 for the auditor's file. A post's `per` takes every unit that a file's title does, such as `ct/kWh`.

**What is left.** Cents pass on a day when they reach 32. Such a feed is refused on any ordinary day, so it is soon mended.
Requiring the unit of everybody would end that. It would also refuse every feed that follows the manual of 0.3.0, whose own example has no unit,
and each of those markets would clear at its config's price.

**Cost.** A feed per MWh that names no unit is refused on a day when no price reaches 32. The changelog has that step.

**Test.** `test_so_do_prices_that_could_be_in_cents` and `test_cents_per_kwh_with_no_unit_are_not_taken_for_a_tenth`. `test_nor_are_they_on_a_day_of_high_prices` is expected to fail.

**Since then** a post without a unit is refused, and that expected failure is gone.
