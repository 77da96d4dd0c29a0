# K13: a home passed its fuse while its readings were ambiguous

Status: partly fixed

**Found by.** A review of the project's own docs and journal.

**How it showed.** Load was taken for a device's, a battery under evcc took a minute, and `main_fuse_kw` alone lets a car overload one phase.

**Cause.** The guard kept its best guess, whatever the meter said.

**Fix.** The meter wins within 10 s, others make room for a slow device, and a device that the meter may include makes no room. Beside a car, `main_fuse_kw` alone is kept as three phases, and the home asks for `main_fuse`.
Any car that can wait shares its phase with the whole house. Left, and only asked: uneven load beside a car that is due, and a sum under 11 kW that is rounded, such as 9.
The safe case for the first [gave a due car nothing](N1035-an-assumed-fuse-starves-a-car.md). For the second it would hold a car on 1 × 39 A to 13 A less the house.
See [only measured power counts](../design/only-measured-power.md) and [a safe default for homes](../design/a-safe-default-for-homes.md).

**Test.** `tests/devices/test_whole_houses.py`, and `test_a_fuse_that_is_given_only_in_kilowatts_is_kept_on_each_phase` in `tests/devices/test_measured_limits.py`.

**A battery that holds.** One of 80 new random houses passed a phase for 35 s. A battery in `hold`, beside panels, was taken for a car that runs for part of the time, so new load could always be its.
Its readings now count. The test is `test_a_load_is_not_taken_for_a_battery_that_holds_and_reports`.
