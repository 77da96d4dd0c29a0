# Z10: power was "cheap enough" at a price above the device's limit

Status: fixed

**Found by.** An independent test of the home's page, in a browser on a running deployment.

**How it showed.** "Cheap enough, under €0.279", below a price of €0.390.

**Cause.** Any device that drew was said to find power cheap. This one drew from the home's battery, which bears no fee.

**Fix.** The words hold the bid against the price, with and without the fee.

**Test.** `sees_the_battery_supply_the_car` in `tests/pages/test_owners_choices.py`.
