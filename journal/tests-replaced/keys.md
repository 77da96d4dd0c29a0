# Tests replaced with the signed posts, and the changes beside them

| old test | the promise that it guarded | the test that guards it now |
|---|---|---|
| `findings/test_n602_two_directories_in_a_row.py` | A concentrator is sent each new directory at once | `protocol/simulated/test_directories_to_concentrators.py`, the same story, which also forbids repeats on one connection |
| `findings/test_h2_revoked_coordinator.py::test_a_revoked_coordinator_that_shares_its_key_to_etcd_cant_write` (xfail) | A revoked coordinator can't alter the market | `etcd/test_revoked_coordinators.py::test_a_thief_that_etcd_lets_in_sets_no_price_and_what_it_deletes_comes_back`. The rest of the file has moved there |
| `findings/test_n360_revoked_on_a_new_cluster.py`: its xfail, and four tests of the one-day rule | A thief that new members let in gets no price cleared | The same test, and `console/test_signed_posts.py`. Its other three tests are in `etcd/test_revocations_on_a_new_cluster.py` |
| `findings/test_n190_n194_…::test_so_is_its_token` (xfail) | A certificate that a restored authority forgot does no harm once its node is revoked | `test_what_is_posted_under_it_is_void_too` beside it, and the existing `test_a_renewal_beside_the_backups_certificate_is_revoked_with_its_node`. Brokers and etcd still let the holder connect |
| `findings/test_n77_posts_of_an_old_chain.py` | A new chain takes nothing from the old one. An earlier release's posts count | `console/test_restored_posts.py::test_a_new_chain_takes_no_…`, unchanged, and `console/test_signed_posts.py::test_unsigned_posts_are_adopted_once_at_the_upgrade` |
| `findings/test_n162_moved_posts.py::test_an_earlier_releases_prices_replace_those_that_it_left_behind` | A backup's unsigned prices are restored | `console/test_restored_posts.py::test_an_unsigned_backup_is_signed_as_it_is_restored_and_replaces_no_signed_price`. If the target is unsigned too, it keeps its own and says so |
| `…n162…::test_an_old_chains_posts_in_a_backup_replace_nothing` | As named | The same name in `console/test_restored_posts.py`, with signed posts |
| `findings/test_n366_a_lost_order_comes_back.py` | A lost order does not take effect late | Moved to `console/test_restored_posts.py`. The order's signed last interval now bounds it, not the backup's end, so the ledger is caught up before the order is made |
| `findings/test_n160_…`, `test_n161_…`, `test_n54_…` | Damage is not served; abandoned posts are not made; late readings don't count | Moved to `console/test_damaged_posts.py`, `test_abandoned_posts.py` and `test_reading_after_an_outage.py`. A test that needs posts to be lost now removes the coordinator's copy too |
| `findings/test_n392_…`: every test of `revoke`, `revoke-auditor-keys`, `recover` and `chain` by a wrong clock, and two xfails | A wrong clock withdraws no true record, and a silent auditor keeps no stolen key in use | `cli/test_authoritys_clock.py::test_by_a_slow_clock_and_with_no_auditor_a_key_or_a_place_ends_and_its_records_stand`. No date decides a record now |
| The same file's tests of `terms`, and N571's xfail | New terms start at the midnight that was meant, and take no envelope away | The other tests of `cli/test_authoritys_clock.py` |
| `findings/test_n650_…` | The newest certificate is spared | Moved to `cli/test_newest_certificate.py`, where its xfail passes |
| `cli/test_enroll.py::test_a_revoked_key_signs_only_the_intervals_that_had_closed` and `test_with_no_period_a_revoked_key_signs_nothing` | A revoked key commits nothing new | `test_a_key_that_has_ended_signs_nothing_new_and_its_records_stand`, and `etcd/test_revoked_coordinators.py` |
