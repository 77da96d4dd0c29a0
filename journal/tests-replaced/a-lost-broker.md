# Tests that quicker beacons replace

[A beacon now comes every 2.5 s](../design/a-lost-broker.md) near a gate, and not every 5 s.

| test | what it guarded | what guards that now |
|---|---|---|
| `test_a_home_leaves_a_frozen_broker_within_ten_seconds` | As it says | `test_a_home_has_left_a_frozen_broker_by_when_its_cell_takes_it_to_have`, with 7.1 s |
| `test_between_gates_a_home_gets_few_beacons_and_says_little` | At most 18 beacons in five minutes | *Weaker* near the gate, on purpose: 26 in all. Far from it there are still at most seven |
| `test_sparse_beacons.py` | When beacons come, and when a host doubts its broker | The same, with the new period. The count of beacons in a rest leaves out its last beat, in which one may come early |
