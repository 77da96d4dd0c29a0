# Q4: a car's ceiling was learnt as a share, which doubled a cut

Status: fixed

**Found by.** An independent test of chargers and inverters, on real processes.

**How it showed.** With room for 12 A, a 16 A car was told 24.

**Cause.** One command can't tell a ceiling from a proportion, and every command was divided by the share.

**Fix.** A car's share is a whole number of its phases. For any device, a lower command is not scaled until a proportion has shown. See [only measured power counts](../design/only-measured-power.md).

**Test.** `test_a_cut_is_not_scaled_up_for_a_car_with_a_ceiling` in `tests/devices/test_measured_limits.py`.
