# K7 and K8: confirmed posts lived on one disk, or passed only through the store

Status: fixed

**Found by** a review of the project's own documents.

**How it showed.** By default one `data_dir` held the store and the only copy. Once it was lost, the market cleared at the config's price (K7). A writer to etcd could also delete a follower's post before the leader had seen it (K8).

**Cause.** Nobody but the operator's coordinators held the posts, and the store was their only way to each other.

**Fix.** The auditor keeps a copy. A coordinator that starts waits for it, and a leader with followers asks again at each gate. If every copy is lost, a mark in the records shows it, and intervals are stale as `prices_lost`. See [the design](../design/posts-at-the-auditor.md).

**Test.** `test_a_running_market_keeps_its_price_if_one_disk_is_lost_and_takes_no_other_if_both_are`, `tests/console/test_lost_prices.py` and `test_whoever_writes_to_the_store_cannot_keep_another_consoles_post_from_the_leader`.
