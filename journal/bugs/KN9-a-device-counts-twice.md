# KN9: a device that `includes` lacked was counted twice

Status: partly fixed

**Found by** a review of the project's docs, journal and tests.

**How it showed.** A box that 0.3.1 had corrected counted its car twice after an update, and did not ask.

**Cause.** The test of a meter's steps went when `includes` became required, and with it any check of a wrong list.

**Fix.** That test is back for a meter that has `includes`. After two clean steps the device is taken off the meter, and its owner is told what to write. Saved findings count again. The trials at half power stay gone.

**Test.** `test_one_that_the_file_leaves_out_is_counted_once_from_its_second_step` in `tests/devices/test_measured_bids.py`.

**Cost.** Until its second step, a device is still counted twice.
