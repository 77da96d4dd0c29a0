# N793: a small cut made a charging battery discharge

Status: fixed

**Found by.** An independent test of the fuse's guard, on real processes.

**How it showed.** A battery that reports once a minute was cut from +5 to -5 kW, with room for +3.2.

**Cause.** That of [N790](N790-one-cut-is-repeated.md).

**Fix.** The same. It now stays at +3.2 kW.

**Test.** `test_a_device_beside_the_meter_is_cut_only_once` in `tests/devices/test_obedient_devices.py`.
