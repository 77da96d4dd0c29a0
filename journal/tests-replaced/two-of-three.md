# Tests that changed when two members could go on without the third

| old test | the promise that it guarded | what guards it now |
|---|---|---|
| `tests/etcd/test_rules.py::test_two_members_with_whole_disks_go_on_while_the_third_is_down`, an expected failure that asked for a founding | Two whole disks need no third | The same name, for `rules.partner`, since the two resume and do not found. `tests/etcd/test_lost_member.py` shows it on real members |
| `tests/etcd/test_supervisor.py`, which watched a lagging and a forgetful member refuse for 4 s | They never serve a shorter ledger | It watches for 14 s, which is past the time at which two members may go on |

## When they had to wait again

| old test | the promise that it guarded | what guards it now |
|---|---|---|
| `tests/etcd/test_rules.py::test_two_members_with_whole_disks_go_on_while_the_third_is_down`, and `test_but_not_if_either_may_lack_a_confirmed_write` | Two whole disks need no third, and no others go on | That promise lost data, and [is withdrawn](../design/two-members-wait.md). `test_two_members_go_on_without_the_third_only_by_an_override` and `test_and_not_if_either_disk_is_unfit_or_of_another_cluster` |
| The three tests of `tests/etcd/test_lost_member.py` | Two members that go on lose nothing, and the third follows | The same stories and assertions, with an override at each start |
| `tests/etcd/test_process.py`, which accepted etcd 3.6 | Only a known etcd touches a disk | The same tests, with 3.6 among the refused |

**Second reading,** from the diff alone. The last table is true, and the promise is *weaker*: two members no longer go on by themselves. The outside check's `blackout_of_a_site` now gives the override too, so D53 is checked only with it.
Two refusals became acceptances under an override: logs of unequal length, and a third member that is starting. Real members show the first, and only `test_rules.py` the second. The tests that nothing confirmed is lost are as strict, and there are two more.
