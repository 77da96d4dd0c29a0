# Tests changed when a host's evidence became a job

| old test | promise | guarded now by |
|---|---|---|
| `test_a_liar_in_every_cell_costs_no_pass_and_no_honest_home_its_place` | Every liar is left out | The same test. It asked that of `false_sum`, whose liar hands in a true row. If its false branch is late for its parent, only that row is used, and it rightly stays: 5 of 6 runs on two busy cores. It now asks that of `false_edge`, whose row is false on every path, and that `false_sum` catches some. That was weaker for `false_sum`, as [its review](review-of-hosts-and-keys.md) says, and [has been put back](the-store-and-lost-totals.md). `test_relays.py` asks that a false branch be named at every place, in simulated time |
| `test_nor_by_blaming_an_edge_whatever_seed_it_shows` | The liar is named whatever seed it shows | The same test. The neighbour's seed is now held back until the liar has been asked, which used to be so by chance |
