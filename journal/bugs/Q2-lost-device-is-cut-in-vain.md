# Q2: a device that was off the network was cut in vain

Status: fixed

**Found by.** An independent test of chargers and inverters, on real processes.

**How it showed.** The house drew 12.68 kW on a fuse of 9.2 for 269 s.

**Cause.** Between gates the guard took every command as obeyed.

**Fix.** A device with a fault, or one that has not shown its cut while the house stays over, counts at its last reading. The others make the room. See [only measured power counts](../design/only-measured-power.md).

**Test.** `test_the_cut_falls_on_devices_that_can_be_reached` in `tests/devices/test_measured_limits.py`.
