# A second check of the tests that changed with the last mends

A model that wrote none of these changes held each row against the test's diff, unless the row below says otherwise. It broke the product for none of them.

| file | row | verdict |
|---|---|---|
| leader.md | all seven | As strict. The assertions and limits are the same, and two tests gained a case |
| upgrade.md | the command for an extra | Only the row was read |
| upgrade.md | two cells of three switch | **Less strict.** No test now has every cell on the new pass in a running market. A benchmark does |
| outside.md, forks.md | the bytes of `hello statement` | Sound. The second change undoes the first, and no release had that field |
| forks.md | two expected failures now pass | Stricter. Their log in memory counts its own breaks, so the lane `unseen_record` tries a real etcd: it gets a second signature at 61ce3114, and none at 7e4d56c4 |
| forks.md | `test_forged_history.py` | Stricter: the market must recover with less help |
| forks.md | a replica that was never asked | Only the row was read |
| seeds.md | the check on masks | One more excuse, and a sound one: that total is the home's own. Both sides have a test |
| seeds.md | a slow disk's syncs | Only the row was read. It is a lighter fault, though a truer one. `lossy` slows real syncs by 1.5 s |
| seeds.md | a lapsed certificate | Stricter: it patches less, and has two more cases |
| seeds.md | six far homes for one | As strict. The old fault now has a better outcome |
| seeds.md | `repeats_a_member` | Narrower, and right: a set with no forged member may be opened. A planted bug shows that it still strikes |
| seeds.md | tiny cells | Stricter on the ten timings that used to be played. Timings 19 to 79 are not in the suite |
| seeds.md | 3.6 s; the large privacy samples | Back as they were |
| seeds.md | 60 generators | The count is back, on an eighth of the prices. **The work is still lighter** |
| seeds.md | 2 s for 1.5; 230 s for 90; 5.5 s for 3.2 | **Still looser than at 2374d0c.** Each buys participation or a fresh interval with time. The first two are now pinned to their rule |
| seeds.md, newcomer.md | refusals' new names; the walk-through's two ports | Only the rows were read |
| newcomer.md | terms in a new chain | The old test asked for a bug. The new one pins the day's first gate from both sides |
| tests.md | another loopback address | As strict |
