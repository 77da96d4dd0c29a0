# Tests that changed with lasting seeds

With [lasting seeds](../design/lasting-seeds.md), a steady interval has no `Seed`. A fault that waited for one would never strike.

| test | what it guarded | what guards that now |
|---|---|---|
| `test_generators_that_stall_once_cause_no_shortage[sending Seed]` | A generator's host that stalls while its cell prepares costs no shortage | The case `sending Prepare`, in the same interval and with the same stall. It strikes one message sooner |
| The chaos campaign's ambush of a host at `Seed` | A host that is killed while it prepares | Its ambushes at `Prepare` and `Ready`, which come just before and after |
| `test_a_directory_that_resets_links_in_mid_clearing_costs_nobody_its_place[Seed]` | A new directory while a cell prepares costs nobody its place | The cases `Prepare` and `Ready`, just before and after |
| `test_one_that_is_still_down_cannot` planted its bug 6 s before the gate | The judge finds a lack of cover that no fault explains | The same bug and assertions. It is planted 16 s before the gate, since a cell now draws up its plan before that |

A model that did not write the change has read these four, and seen the stall at `sending Prepare` strike. Their assertions are unchanged.
They reach a little less: none now aims at a host that is sending new seeds, as one does after a restart.
