# N521: after a revocation by a fast clock, a restored authority's next one missed a certificate

Status: fixed

**How it showed.** An independent review of [N390](N390-a-revocation-dated-ahead.md) suspected it, and a test confirmed it. A node was revoked by a clock that was ten days fast, and the authority was backed up.
The node got a new key and a renewal. The backup was then restored and recovered, and the node was revoked again. Its renewed certificate still stood.

**Cause.** Such a certificate bears the date of the first revocation. The second was dated after the clock and the known certificates, which were all earlier.

**Fix.** A revocation is also dated after the node's last one.

**Test.** `n521` in `tests/findings/test_n390_n391_a_wrong_clock_and_repeated_options.py`, which failed before, for each of three roles.

**Cost.** None.

An independent tester read the change, and saw its three tests fail without it. Nothing was found. It was not attacked on real processes.
