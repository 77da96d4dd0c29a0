# K12: the ledger counted power that a home did not draw

Status: partly fixed

**Found by.** A review of the project's own docs and journal.

**How it showed.** A device that does not follow was wrong again after each restart and at each retry, and one inside a meter with no `includes` counts twice.

**Cause.** What was learnt was only in memory. What a meter includes is not known until a device moves.

**Fix.** What was learnt is saved with the device's notes. A retry is no longer bid. A meter that exports is taken to include the panels, and
other devices are tried at once, one after another. `join` lists a second SunSpec meter under the first. Left: the first two intervals of a device
that does not follow, about one interval for each load behind a meter with no `includes`, and the energy of a probe of the sun.
See [a safe default for homes](../design/a-safe-default-for-homes.md).

**Test.** In `tests/devices/test_measured_bids.py`: `test_a_retry_is_not_bid_and_shows_when_a_device_is_mended` and `test_several_are_tried_one_after_another`.
In `tests/devices/test_measured_limits.py`: `test_what_was_learnt_of_a_device_outlasts_a_restart_unless_its_rating_changes` and
`test_panels_are_counted_once_from_the_start_though_their_meter_has_no_includes`. Each file has a test that is expected to fail.

**Why the rest stays.** A device that will not follow its first command, and one that will, give the same readings until then. So do a meter of 5 kW that includes a car, and one that does not.
A probe put 5 kW of held panels 0.034 kW off at the real period, in simulation. Bidding it was not built: its energy goes by the sun that it is to find out, and panels at zero can't give it back.
