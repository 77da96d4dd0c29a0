# N2: a generator ignored a different line for it in the record

Status: fixed

**How it showed.** A countersigned record put a generator at 20 kW, or had no line for it. It ran at the 36 kW that its bid gave, marked fresh, and nothing warned.

**Cause.** The two were never compared.

**Fix.** A host compares them, within 1 W. If they differ it refuses the record as `wrong_generator`: its devices hold, and the console shows `record_refused`.

**Test.** `tests/services/host/test_old_and_lost_disks.py`: `another_line`.

**Cost.** Protocol: one more reason in `Acted.contradiction`, which an older coordinator can't read.
