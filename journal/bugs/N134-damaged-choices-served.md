# N134: a flipped bit in a home's choices was served with no report

Status: fixed

**How it showed.** An independent tester found it on real processes. One bit in `choices.json` turned a reserve of 90% into 10%. After a restart the battery, at 60%, was told -5 kW, and nothing said why.

**Cause.** Neither that file nor `devices.json` had a checksum. A file that could not be read at all was logged and dropped, so the home went on without its owner's reserve or pause.

**Fix.** Both have a CRC-32. If either is damaged, the home pauses itself, so it steers nothing, and its status says why. The copy that is set aside keeps it paused through restarts, until the owner ends the pause. A file of an earlier release is read, and is given its checksum at once.

**Test.** `tests/devices/test_damaged_choices.py`, which flips every bit of both files, and failed before.

**Cost.** The files' format changes. An earlier release takes the new one for damaged, and forgets the choices. Damage that an old file already has can't be seen. A home that still has a `.damaged` copy of either file pauses once, at the upgrade. A paused home offers nothing until its owner looks.

An independent review read it for a full disk, a retained command, a restart while paused and values that JSON can't hold, and found nothing. The test fails without the fix.
