# N190: after `recover`, `revoke` missed a certificate for a new key

Status: partly fixed

**How it showed.** An independent tester found it on real processes. A replica of the auditor changed its key after the authority's backup. After the restore, `recover` asked for nothing. `revoke auditor-0` then reported success, and the replica went on countersigning. A concentrator's new key was missed too, and so was a host's before step 3 of its change.

**Cause.** The directory listed none of those keys, so a restored authority could not know of them.

**Fix.** The whole directory lists them, each with a serial number. `recover` signs nothing until it has a replica's or a concentrator's certificate, or revokes it with `--drop-unknown`. It revokes a host's change of key that was half done, as the docs said. Learning the certificate from the replica's handshake was not chosen: only a running auditor shows one.

**Test.** `tests/findings/test_n190_n194_what_a_restored_authority_forgot.py`, which failed before.

**Cost.** The directory's format is 7. Every `renew` with a new key now makes a new version of it, to be copied to the coordinators.

**What is left.** If neither they nor the auditor got that version, `recover` can't know of the key. A renewal with the same key does not show while an older certificate stands, so its `node.crt` must be given unasked, as the docs say.
Without that, on real processes, `revoke auditor-0` reported success and the replica went on countersigning. A test that is expected to fail shows it.

**An independent attack** reran the first case, which `recover` now refuses. It found that the fix could stop the market: [N232](N232-recover-revokes-a-renewal.md).
