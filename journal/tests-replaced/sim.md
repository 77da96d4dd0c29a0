# Tests replaced with the simulator's port to the prepared pass

All are in `tests/testbed/simulator/`, unless it says otherwise.

| old test | the promise that it guarded | what guards it now |
|---|---|---|
| `test_planted.py`, `device-trusts-roll-call` | An altered operator can't make a home give up all its masks | `device-trusts-the-plan` and `device-shows-its-last-key`, in `test_a_cheat_shows_up_a_planted_bug` |
| the same, `follows-a-fork`, `no-countersignature-needed` and `sets-may-grow`, each within 8 seeds | The campaign catches these | `test_a_cheat_shows_up_a_planted_bug` plays the one cheat that shows each. There are 13 cheats, so 8 seeds no longer reach all. Another test holds that any 13 do |
| the same, `drop-a-correction`, by a failed certificate | A wrong sum is noticed even if a fallback hides it | The same test, by a total that is examined though no host has lied |
| `test_stories.py`, the strict xfails for lies of 1.01 and 1.5 times a rating, and for a ratio with two neighbours down | none: they were open bugs | The same tests, which pass |
| the check that every device has its own price in a mild story's peace | Devices work out the price | 99% must in every fresh interval of every story. Under 100 agents, that is all |
| the check on masks, by ratios | No message shows a home's sealed input | It compares each row with the seal, less the masks that the host has shown. It no longer covers homes that share a host, which are one member |

Three changes make a story gentler, or may:

- `control_loss`, `control_duplicate` and `late` no longer touch a directory between two servers. They are specified for messages to or from a host, and `test_directories_to_concentrators.py` demands that a directory be sent once on each connection.
- The scripted street's prices run from -1 to 1, which makes its rows shorter. Drawn stories keep their limits.
- The check on masks passes the only home of a plan, where the directory lets a total hold one home.
