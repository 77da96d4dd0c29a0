# Cases that changed with the unsafe defaults

| test | what it guarded | what guards that now |
|---|---|---|
| `tests/cli/test_fleet_size.py`: a loopback auditor gives 100 homes | Fewer than 3,000 is a stated choice, whose cost is shown | The same test. A loopback auditor gives 3,000, and `--min-homes 100` shows the cost |
| `tests/etcd/test_process.py`: 3.6.4 is refused | An etcd whose files are unknown never touches a disk | The same test, with 3.7.0 |
| `tests/authority/test_enroll.py`: after `migrate` from format 1, a new home is rated 100 kW | A migrated deployment can enrol a home | The same test. That home has the 50 kW that were given to `migrate` |

## Review

A model that wrote none of these changes compared the old tests with the new.

| row | verdict |
|---|---|
| All three | As strict. Those of the auditor's address and of etcd have more cases |
