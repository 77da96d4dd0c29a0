# Tests replaced with salts and the census

| old test | the promise that it guarded | what guards it now |
|---|---|---|
| `test_a_home_whose_only_device_is_an_idle_charger_does_not_count_as_cover`, expected to fail | A guessable bid is no cover | It asked that the home sit out. `test_kinds_of_home.py` asks that it take part and not count. Narrower: that holds from 3,000 homes, under protocol 11 |
| `test_a_stand_in_gives_a_real_cells_total_from_the_same_bids` | A stand-in's total is a real one | The same, with each cell's salts taken off first |
| Five weakenings in `test_each_defence_keeps_some_attack_from_gaining` | Each defence is needed | The same. The weakened run has no salts, which would stop the attack too |
| The cheat `repeats_a_member` | The auditor checks each proof | The same. It repeats the proof and keeps each salt |
| `release` in `tests/protocol/outer/test_real_processes.py` | Other protocols sit out | The same. It names the first and last protocol that a release speaks |
