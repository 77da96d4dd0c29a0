# N1202: heating that began late in a stay left the car short

Status: partly fixed

**Found by.** A review of the known issues.

**How it showed.** A car waited until it had to charge, and a cold room then took its room. On real processes it left 27% short, and is now ready.

**Cause.** Its plan took off only the duties of the moment.

**Fix.** It starts earlier by the time that the heating may take from it. Where the limits have room for both, that is nothing. Otherwise it has fewer hours to choose from: two fewer, if a 3 kW tank shuts it out.
Heating that needs more than the margin can still make it late. See [a safe default for homes](../design/a-safe-default-for-homes.md#heating-that-has-yet-to-begin).

**Test.** `test_and_on_what_it_will_leave_once_it_must_run`, in `tests/devices/test_shared_room.py`. The one after it is expected to fail.
