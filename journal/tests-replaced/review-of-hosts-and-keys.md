# Review of changed tests and open bugs: hosts, evidence, the simulator and keys

The two tests of `evidence.md`, its new test and X36's test were run, and pass. The six expected failures of K40 to K44 were run, and fail as marked. The rest was only read.

| subject | verdict |
|---|---|
| `test_a_liar_in_every_cell_…` | **Weaker on real processes.** Four `false_sum` liars of four had to be left out, and now one is enough. The reason is plausible, and `false_edge` is stricter. Of the two tests cited in its place, `test_no_misdeed_…` passes if the liar stays, and the other has only a root. The row should cite `test_one_that_adds_to_its_branch_is_named_…`, which plays that lie at every place in simulated time |
| `test_nor_by_blaming_an_edge_…` | The same assertions, with one order forced. Sound |
| X2 | 60 generators are back. The grid of prices is shorter, as the row says |
| X3 | Every deleted seed is back. They draw other stories, so they don't guard the bugs that they once showed |
| X23 | Two of the four checks are back, as the row says |
| X30 | The expected failures are back. It stays weaker without the one-day rule |
| X36, X40, X41 | Put back |
| X20 to X22, X24 to X27, X33, X39, X43 to X46 | The rows agree with the list of eased tests. Their code was not checked |
| Slow hosts: X1, X7, X15, X16, X18 | As their rows say. On lossy lines a dead host may now cost 4 s once, where it was 2 |
| Clocks: X4 | Stricter for a step. Hosts that sleep together now act on an old record (N920), and the tests of a suspension did not show that |
| K40 | Not shown to be unfixable, and it does not claim so. The argument for a shared key holds. The one-day rule was built, but N360 kept it, and its removal lets in a thief whom it shut out. Nothing was tried for a forgotten key |
| K41 | The fixed part has its test. The other two were not tried. A clock that was set back argues against ending tokens *only* by date, but not against date and serial number together |
| K43 | Not tried, and it names a workable fix. That one report can't be enough is right |
| K44 | **The argument is incomplete.** Its second half is fair for the current copies. But workers' own keys would do more than move the risk: a copy of the replica's key would no longer get the secret, and a worker's key could be revoked alone and would not pass for the replica. Not built |
| K40, K41, K43 and K44 together | All are honestly marked as open or partly fixed. Each has a part with neither a built fix nor a proof that none is possible |
