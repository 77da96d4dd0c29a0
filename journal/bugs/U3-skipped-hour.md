# U3: a row for the hour that clocks skip took the next hour's price

Status: fixed

**How it showed.** An independent test from public reports found it. An empty row for 02:00 on that night left 03:00 without a price.

**Cause.** A local time that does not exist was mapped onto the next hour.

**Fix.** Such a time is no instant, and its row is ignored. A lead beside it is mended too: in a column of periods, `17:00-18:00` was read as an offset of 18 hours.

**Test.** `test_a_row_for_the_hour_that_clocks_skip_costs_no_price`, in three zones, and `test_a_column_of_periods_is_read_by_their_starts`.
