# N194: `recover --drop-unknown` made a used invitation usable again

Status: fixed

**How it showed.** An independent tester suspected it, and a test confirmed it. A home joined after the authority's backup, and `recover --drop-unknown` dropped its key. Nothing then said that its invitation had been used.

**Cause.** Only the register knew an invitation's number, which is the serial number of the home's certificate.

**Fix.** The whole directory lists the numbers of used invitations. `recover` revokes each whose certificate it was not given. That ends the lost certificate too.

**Test.** `tests/findings/test_n190_n194_what_a_restored_authority_forgot.py`, which failed before.

**Cost.** The whole directory grows by 8 bytes for each home that joined by invitation: 3.2 MB at 400,000. Cells' directories do not grow. The service tells whoever tries that invitation that it was withdrawn.

**An independent attack** read the change, and saw its test fail without it. It found nothing, and ran no real deployment for it.
