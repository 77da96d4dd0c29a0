# N856: `recover --drop-unknown` voided confirmed prices

Status: fixed

**Found by** an independent test of upgrades and restores, on real processes.

**How it showed.** The market cleared at the config's 100 for a posted 250. No release had that.

**Cause.** A key that `recover` ended counted as stolen.

**Fix.** It counts as superseded. `revoke` now also voids the posts of keys whose certificates were forgotten.

**Test.** `test_a_coordinators_key_that_recover_ends_keeps_its_posts_until_it_is_revoked`.
