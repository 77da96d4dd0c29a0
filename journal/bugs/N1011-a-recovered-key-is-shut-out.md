# N1011: a replica's recovered key to etcd ended with the one before it

Status: fixed

**Found by** an independent test of the fixes to revocation, on real processes. No release had it.

**How it showed.** After `recover --certificate` and `revoke --superseded`, the members refused both honest replicas.

**Cause.** The empty places came before the key that `recover` learnt, and its true place was among them.

**Fix.** They now come after it, so they stand as long as it does.

**Test.** `test_a_key_that_recover_is_shown_outlasts_the_one_before_it`.
