# Tests changed with the updater

| old test | promise | guarded now by |
|---|---|---|
| `test_extras.py` and `test_clear.py` expected `pip install '.[extra]'` | A command that lacks an extra says how to add it | The same tests, with a command that needs no clone. `tests/deploy/every_role.py` runs it |
| `test_running_market.py` switched cell 1, then all, then back | Cells switch one by one and back, with no stale interval | The same test switches cells 0 and 1 of three, and then back, to take less time. Only `benchmarks.field.upgrade` now has every cell on the new pass |
