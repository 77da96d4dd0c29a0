# P14: a home that is kept from its setpoints stands out

Status: open

**How it showed.** In a model, after three hours of late records most flexible homes respond at some price where nobody else does.

**Cause.** A room's temperature and a battery's charge remember what the home was told.

**Tried.** Bidding a fixed load for a while after missed records was modelled. One fresh price in six escapes it, and after a real outage it left most intervals with no balance: see [outlook.md](outlook.md#keeping-a-home-from-its-setpoints). There are warnings, which are no cure.

**Test.** `test_a_home_that_is_kept_from_its_setpoints_never_stands_out` in `tests/findings/test_p10_p12_p14_chosen_home.py` is expected to fail.
