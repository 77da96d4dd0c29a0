# Tests that changed when the manual was run from end to end

| the old test | the promise that it guarded | what guards that now |
|---|---|---|
| `test_a_fault_in_its_curve_before_that_is_proved_leaves_out_that_host` and `test_one_whose_rating_falls_after_its_gate_…` looked for the complaint `refused` | That host alone is left out, and is not blamed | The same tests, with that refusal's own name, `no_bids` |
| The walk-through's test wanted one open port at the home, the charger's | A home listens for nothing outside the house | The same test. The home now has a page too, so it wants exactly those two |
| `test_on_etcd_each_chain_has_its_own_prefix_and_the_terms_carry_over` wanted tomorrow's fee in force in a chain that began within two hours | Terms outlast a new chain | The same test. Its last chain begins after that fee does, and a fee that is signed for a later day must begin at exactly that day's first gate |
