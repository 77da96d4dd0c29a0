# J4: a revoked coordinator's void prices came back

Status: fixed

**Found by** an independent test of keys, on real processes.

**How it showed.** A price of 9,000 was posted. The coordinator was stopped, revoked and given a new key. It then cleared at 9,019.81, with no alarm.

**Cause.** It signed its own revoked posts again, since it could not tell a stolen key from a superseded one.

**Fix.** The charter tells them apart, and nothing is signed again: see [J5](J5-a-change-of-key-loses-prices.md). A restore says which of its posts are void.

**Test.** `test_a_stolen_keys_posts_come_back_by_no_later_change_of_key_and_no_restore`.
