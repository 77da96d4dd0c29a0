# K13: a home passed its fuse while its readings were ambiguous

Status: partly fixed

**Found by.** A review of the project's own docs and journal.

**How it showed.** Load was taken for a device's, a battery under evcc took a minute, and `main_fuse_kw` alone lets a car overload one phase.

**Cause.** The guard kept its best guess, whatever the meter said.

**Fix.** The meter wins within 10 s, others make room for a slow device, and a device that the meter may include makes no room. `main_fuse_kw` is left, with a test that is expected to fail: 17 kW may be 3 x 25 A or 1 x 75 A, and assuming three phases would hold a car on 1 x 40 A to 13 A. See [only measured power counts](../design/only-measured-power.md).

**Test.** `tests/devices/test_whole_houses.py`.
