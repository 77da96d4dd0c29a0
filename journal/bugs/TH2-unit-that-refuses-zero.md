# TH2: a unit that refused zero was told `min_kw` for good

Status: partly fixed

**Found by** an independent test of this release's fixes, on real processes.

**How it showed.** It had no `run`, was taken out, and ran on with a live heartbeat and no fault.

**Cause.** The first fix of RP4 gave `min_kw` in place of any lower setpoint, and went on beating.

**Fix.** A refused stop is a fault, and ends the heartbeat. An engine whose controller refuses zero may still take `min_kw` while it is `starting`, since the register must hold something. That is reported at the next gate. Withholding `run` until then would keep a slow engine from ever starting.

**Test.** `test_a_unit_that_has_no_run_and_refuses_zero_is_turned_down_reported_and_left_to_its_controller` in `tests/devices/test_plant_registers.py`.

**Cost.** Nothing that was measured.
