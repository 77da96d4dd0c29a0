# N154: the Home Assistant blueprint followed a late setpoint past its end

Status: fixed

**How it showed.** An independent tester suspected it, and running the blueprint's templates showed it. A setpoint that had waited, as in a paused broker, was followed for its whole `valid_for_s`, even after `valid_until`.

**Cause.** The blueprint counted from when the message came, and never read `valid_until`.

**Fix.** It follows a setpoint until the earlier of the two, and hands the device back if that has passed.

**Test.** `tests/devices/test_blueprint.py`. The templates were also rendered by hand with Jinja. Home Assistant itself was not run again.

**Cost.** Home Assistant's clock must be set: one that is fast hands devices back early. Copy the blueprint again.

An independent tester saw its test fail without the fix, and tried nothing more.
