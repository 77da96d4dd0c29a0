# N190: after `recover`, `revoke` missed a certificate for a new key

Status: fixed by [counters and stated dates](../design/counters-and-dates.md). The rest is what came before.

**How it showed.** An independent tester found it on real processes. A replica of the auditor changed its key after the authority's backup. After the restore, `recover` asked for nothing. `revoke auditor-0` then reported success, and the replica went on countersigning. A concentrator's new key was missed too, and so was a host's before step 3 of its change.

**Cause.** The directory listed none of those keys, so a restored authority could not know of them.

**Fix.** The whole directory lists them, each with a serial number. `recover` signs nothing until it has a replica's or a concentrator's certificate, or revokes it with `--drop-unknown`. It revokes a host's change of key that was half done, as the docs said. Learning the certificate from the replica's handshake was not chosen: only a running auditor shows one.

**Test.** `tests/findings/test_n190_n194_what_a_restored_authority_forgot.py`, which failed before.

**Cost.** The directory's format is 7. Every `renew` with a new key now makes a new version of it, to be copied to the coordinators.

**A second round.** Two kinds of certificate were still missed: a renewal with the same key, and a new key whose directory no node had got. On real processes, `revoke auditor-0` reported success and the replica went on countersigning.
Now `revoke` also lists a date for the node, and nodes refuse any of its certificates from before then, known or not. The date is now or, with `--superseded`, that of the certificate which is spared. Later certificates are never dated before it.
The tests are `revoked_with_its_node`, `as_superseded` and `another_restore`, which all failed before. On real processes the replica is now cut off, and comes back with a new key.

That makes the directory's format 8, with about 20 bytes for each node that has had a revocation. `--superseded` sets no date if the spared certificate is from an earlier release.

**What is left.** Brokers and etcd go by serial numbers alone. So a forgotten certificate's token still opens a connection to a broker, and a coordinator's key that no directory lists still opens etcd. A test that is expected to fail shows the first.
Listing every renewal in the directory would catch most such tokens, at the price of a new version for each. That was not tried.

**An independent attack** reran the first case, which `recover` now refuses. It found that the fix could stop the market: [N232](N232-recover-revokes-a-renewal.md).

Another attacked the second round. It upgraded running deployments from b2b75f1 on SQLite and from fd8d51c on etcd, changed keys, revoked, and restored the authority from a backup in the old format. No record was lost.
It found [N390](N390-a-revocation-dated-ahead.md), which this fix had brought, and [N391](N391-recover-reads-one-option.md) and [N392](N392-a-slow-clock-ends-a-key-too-soon.md), which are older.
