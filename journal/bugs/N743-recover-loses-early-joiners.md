# N743: after a restore, an invited leaver lost their credit

Status: fixed

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** X joined, earned 50.00 and moved out, and 256 homes joined after it. After a restore X was owed 0.00.

**Cause.** Homes were found only by certificates, of which a cell notes the last 256.

**Fix.** As for [A4](A4-leaver-unpaid-after-a-restore.md): the cell notes which agent each invitation gave. The manual gives the
256 again, beyond which `recover` asks for a home's certificate.

**Test.** `test_a_leaver_is_paid_though_the_certificate_of_its_box_is_lost` in `tests/authority/test_restored_register.py`.
