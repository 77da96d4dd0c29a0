# P14: a home that is kept from its setpoints stands out

Status: open

**How it showed.** In a model, after three hours of late records most flexible homes respond at some price where nobody else does.

**Cause.** A room's temperature and a battery's charge remember what the home was told.

**Tried.** Only warnings so far: see [outlook.md](outlook.md). Bidding a fixed load for a while after missed records is not built.

**Test.** `test_a_home_that_is_kept_from_its_setpoints_never_stands_out` in `tests/findings/test_p10_p12_p14_chosen_home.py` is expected to fail.
