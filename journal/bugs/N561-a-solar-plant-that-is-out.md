# N561: a solar plant that was out gave power when the sun came back

Status: fixed

**How it showed.** An independent tester found it on real processes, with no fault. A SunSpec plant that the operator had taken out had no sun at the gate. It then gave 5 kW until the next gate, while its status said zero.

**Cause.** With no sun, a setpoint of zero is all that it can give, so it was left to follow the sun.

**Fix.** A device that is out is left no spare room. The tester's plant then stayed at zero.

**Test.** `test_n561_*` in `tests/devices/test_fuses_and_envelopes.py`, which failed before.

**Cost.** None.

**Attacked** by an independent tester, who saw its test fail without the fix. Reading found no way past it.
