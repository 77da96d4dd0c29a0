# Tests replaced when the register moved to SQLite

All are in tests/authority/ unless a folder is given.

| old test | the promise that it guarded | what guards that now |
|---|---|---|
| test_cells.py, all: they called `divide` on a flat directory | cells are drawn by lot, split, and spread over pairs; a change is news to one cell | the same tests, on the register. A coordinator's revocation now changes the charter, where it changed every cell's directory |
| test_join.py `test_a_change_that_needs_other_steps_first_waits_until_the_service_is_stopped` | the service hands out no change before the nodes are ready; only one service runs | test_commands_beside_the_service.py `test_a_new_pair_and_the_first_concentrator_get_cells_only_once_they_run` and `test_a_change_that_needs_other_steps_first_is_held_back`; test_join.py `test_only_one_service_runs` |
| test_join.py `test_a_service_that_crashes_at_any_write_enrols_the_home_once` crashed before each file appeared | an invitation enrols one home, once | the same test. A join writes no file now, so it crashes before each use of SQLite. test_unfinished.py `test_a_kill_while_the_registers_file_is_half_written_undoes_that_change_alone` |
| test_join.py `test_a_restored_service_signs_nothing_until_it_has_relearnt_what_is_used` gave `recover` the home's certificate | a restore frees no used invitation | the same test, with no certificate given |
| test_recovery_of_forgotten_keys.py `test_a_used_invitation_stays_used_when_its_home_is_dropped` | likewise | `test_a_home_that_joined_is_known_again_or_is_dropped_with_its_invitation[False]` |
| test_damaged_files.py `test_a_flipped_serial_does_not_make_a_revocation_miss` | damage to the register is never believed | `test_damage_that_sqlite_cant_see_does_not_make_a_revocation_miss`. `test_the_authority_names_a_damaged_file` flips each byte of register.db, but for those with only zeros within 16 bytes |
| test_unfinished.py, the cases cut short at `authority/register.json` | a change that never reached the register is not finished, and loses no key | the same tests, cut short at the commit |
| test_revocations.py, the case cut short at `nats.conf`, and test_enroll.py `test_a_real_broker_refuses_the_token_of_a_revoked_certificate_and_takes_its_successors` | a revoked token stops working at the brokers | a revocation writes no config now: see brokers.md in this folder |
| test_enroll.py `test_ratings_and_the_least_share_reach_the_nodes` removed a rating | ratings reach the nodes | the same test, and `test_no_option_leaves_an_agent_without_a_rating` |
| test_enroll.py, the three tests of formats 1 and 2, which upgraded by any command | older registers open whole | the same tests through `migrate`, and test_migrate.py |
| protocol/simulated/test_homes_beside_a_generator.py `cells_by_the_authority` divided a divided fleet again | a farm with few homes is not put in cell 0 | the same tests, with a fleet that is divided for the first time |
