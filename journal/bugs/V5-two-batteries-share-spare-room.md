# V5: two batteries with modes took the same spare room

Status: fixed

**Found by.** An independent test of a home over MQTT, on real processes.

**How it showed.** The house drew 10.5 kW on a fuse of 9.2.

**Cause.** Each was offered all that was spare.

**Fix.** The guard has the modes chosen in turn, and takes each off the room. See [only measured power counts](../design/only-measured-power.md).

**Test.** `test_two_batteries_with_modes_take_turns_in_the_spare_room` in `tests/devices/test_measured_limits.py`.

**Exports.** Two that could both `discharge` passed an envelope of 8.7 kW for 91 s of 300 in a simulated house, since each stored or made up for what the other did. Beside a battery with modes no other
now exports, which costs the exports that both could have made together. The test is `test_two_batteries_with_modes_keep_a_limit_on_exports`, in `tests/devices/test_measured_limits.py`.
