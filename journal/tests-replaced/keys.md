# Tests replaced with the signed posts, and the changes beside them

| old test | the promise that it guarded | the test that guards it now |
|---|---|---|
| `findings/test_n602_two_directories_in_a_row.py` | A concentrator is sent each new directory at once | `protocol/simulated/test_directories_to_concentrators.py`, the same story, which also forbids repeats on one connection |
