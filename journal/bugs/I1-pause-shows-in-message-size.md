# I1: a pause showed in the size of a home's message

Status: fixed

**Found by.** An independent test of privacy, with a tap on a home's line.

**How it showed.** An eight-device home's message had 672 bytes, and 1,185 in just the paused intervals.

**Cause.** An unsteered device has a longer name, and the encrypted copy of the setpoints is padded only to the next size that fits.

**Fix.** The copy holds each device's usual name, and one bit for the mark. The bits lie where the padding began, so older copies open as before.

**Test.** `test_its_size_does_not_tell_that_devices_are_paused_or_silent` in `tests/services/host/test_setpoints_copy.py`.
