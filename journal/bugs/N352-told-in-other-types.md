# N352: equipment whose `told` used other types of number kept its host from starting

Status: fixed

**How it showed.** An independent tester found it on real processes. `told` answered with NumPy's default integers after a boot on a new disk. At its next restart, and each one after it, the host ended in a traceback.

**Cause.** That of [N120](N120-other-types-of-number.md): the journal saves each column's bytes, and reads them back as 32-bit integers. That fix converted bids, but not this answer.

**Fix.** The host converts the answer, and checks it. One that makes no sense is logged, and counts as no answer.

**Test.** `tests/services/test_custom_equipment.py`, which failed before.

**Cost.** None seen. A journal that was already spoiled is not mended: delete it.

An independent review, by reading, found nothing for an answer that is true. One that names a device twice is not refused. The tests fail without the fix.
