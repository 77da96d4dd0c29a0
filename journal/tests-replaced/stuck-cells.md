# Tests that pinned a cell which stayed, and the judge's view of a misbehaving home

A second reader, who had not written the change, checked the last row. It excuses only a stale record that an honest home in the same place would cause too, and no price. The other rows ask for more than before.

| test | the promise | what guards it now |
|---|---|---|
| `test_it_loses_them_too_if_the_interval_is_stale_without_them_and_their_links_seem_up` | A cut-off cell moves, so that the fault costs one interval at most | `test_it_loses_them_in_time_if_the_interval_needs_them_and_their_links_seem_up`. It has the same story, and all three intervals must be fresh with nobody left out |
| `test_and_if_the_next_gate_cuts_the_delivery_short`, with a deadline of 29.9 s | Likewise | The same case, whose first interval must now be fresh too |
| `test_a_concentrator_cannot_take_the_cells_of_another` | A concentrator that withholds totals can't claim other cells | The same test. It expected the liar's own cell to be left out. Now nobody may be, and only that cell may move |
| Seed 62000163, an expected failure | No interval is stale without cause | The seed passes, since the judge now allows that a misbehaving home is up and needs cover. That is a new excuse, for `too_little_cover` alone, and the judge still counts the cover itself. `test_so_can_one_that_ignores_echoes_and_is_the_last_of_its_cell` scripts the story, with a control |
