# U10: The program's unit was ignored

Status: fixed

**Found by** an independent test from OpenADR's specification.

**How it showed.** 80 percent became a cap of 80 kW.

**Cause.** The program was never fetched.

**Fix.** Each poll reads it. While it fails, events that name no unit keep their last reading.

**Test.** `test_the_programs_unit_holds_unless_the_event_gives_its_own`, in `tests/console/test_ven.py`.
