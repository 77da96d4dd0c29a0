# Review of the privacy fixes' changed tests and arguments

The tests were read, and not run.

| test or argument | verdict |
|---|---|
| `the_published_residual_does_not_show_a_home` | Stricter: the residual may move by 0.01 kW. The 20 homes are still expected to fail |
| `new_homes_whose_boxes_have_yet_to_start` | As strict, and longer. It has a lone auditor and shared hosts, so it misses N893 and N894 |
| `a_week_of_blurred_second_sets` | The same limit. It gets fewer blurs because of the budget under test |
| A copy has 1,024 bytes, and `min_homes` is 3,000 | As strict |
| `every_rule_has_a_weakening` | One more exemption. `check_budgets` has tests, but no control in `hushgrid attack` |
| `a_row_that_the_network_holds_up` | Stricter: the tree is no longer excused |
| `hushgrid check` on the residual | Eased from 1 W to 50 kW where it is rounded, as the fix needs. `eased-privacy.md` does not list it |
| K27: at the target no fix is possible | Sound for rounding, while the target and schedule are public. The code also keeps it exact at no import, at either limit, beyond them, and up to 50 kW from those edges. The README names only the target |
| K26: no search helps the response to price | Not checked: it rests on a week's figures that were not run again |
| K36: a patient cheat looks like an honest search | Plausible, but it is no proof that no fix exists |
| K38: the log would need every salt | It shows a cost, and no fix was built. At 3,000 homes that cost is 24 kB a pass |
| K39: what is left | Nothing was tried, and nothing is shown to be impossible |
| K47: opt-outs | The title names them, but the file has neither a fix nor an argument |
| B9: a further handshake only moves the moment | Sound for handshakes. It names two other fixes that were not built |
| P9: the auditor can't tell a chosen crowd from an outage | Sound for one interval. It does not cover the same set over days |
