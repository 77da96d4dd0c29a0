# Tests that changed when two members could go on without the third

| old test | the promise that it guarded | what guards it now |
|---|---|---|
| `tests/etcd/test_rules.py::test_two_members_with_whole_disks_go_on_while_the_third_is_down`, an expected failure that asked for a founding | Two whole disks need no third | The same name, for `rules.partner`, since the two resume and do not found. `tests/etcd/test_lost_member.py` shows it on real members |
| `tests/etcd/test_supervisor.py`, which watched a lagging and a forgetful member refuse for 4 s | They never serve a shorter ledger | It watches for 14 s, which is past the time at which two members may go on |
