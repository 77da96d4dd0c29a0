# The suite's layout, its quick tier and its two pools

## The problems

- Most of the 81 test files in `tests/findings/` were named for bugs. Some held five subjects, and 30 test files were imported by others.
- There was nothing between one file and the whole suite, which took 1,203 s on 32 cores.

## Layout

Files moved whole first. A script then moved single tests with all the definitions that they use, and reported every name that
meant two things in the merged file. The collected cases were the same before and after each step.

**What went wrong.** `ruff --fix` removed the import of an autouse fixture, which four files had taken from another test file.
Such fixtures are now in a `conftest.py`, and asked for by name.

## The whole suite

One loaded run added up to 13,048 s. Twelve workers need 1,087 s for that in any order, so starting the longest tests first could
gain about a tenth at most. The number of workers was the limit, and it was low since any test might start a cluster.
But the tests that start processes take only 5,100 s. The other 7,900 s are nearly all simulation, on one core each.

| option | estimate on 32 cores | |
|---|---|---|
| One pool of 12, longest first | 1,090 s | too slow |
| One pool of 20 | 650 s | Towards the end every worker steals from the same folder, so 20 campaigns could run at once |
| **13 workers for tests within one process, and 8 for the others** | 610 and 640 s | Chosen. Fewer clusters run at once than before, and the simulations run under `nice` |

The second pool keeps a file on one worker, so that its fixtures are built once, and starts the longest files first.
No test's workload, limits or seeds changed.

## Back under 20 minutes

At d5361bbe a run took 1,326 s on 32 cores. The tests with processes ended after 965 s. The others used 11,200 s of CPU, and ran on for over four minutes with half of the machine idle.
No test was large: the dearest file took 6% of them. So we sampled all workers with py-spy, and timed each kind of simulated event in two random samples of tests.

| where it went | share | change | gain by itself |
|---|---|---|---|
| Compiling the sources in every process, since the machine sets `PYTHONDONTWRITEBYTECODE` | | `make install` compiles them | A host's imports take 0.29 s for 0.54 |
| 73 pinned seeds | 7% | [14 stay](../tests-replaced/pinned-seeds.md) | 71% of their time |
| Sums on the curve that a neighbour or an earlier replay had already made | 7.5% of one sample | The simulator remembers them | About that share |
| Full collections of garbage, each 0.1 s over 11,000 collected cases | 2 to 4% | `gc.freeze` after collection | About that share |
| Each console describing its API as it starts | 3% | It does so when asked | About that share, and a quicker start |
| NumPy on the clocks of one to three cells, 40 times a simulated second | 3% | Plain Python | Most of that |
| Lint before the tests | | Beside them | Its time |
| Idle cores at the end | | 15 workers for 13. Sixteen, with ten for processes, had overloaded the machine | |

Five stories drew the same numbers and events before and after, so no seed changed. At aa648225 a run took 1,005 s, with 173 more cases:
878 s for the tests with processes, and 919 s for the others, which used 9,600 s of CPU. That is one run of each commit, and the product had changed in between.

**Left.** A quarter of the simulator's time is a leader's idle ticks, 20 a second at 0.3 ms, with no function over 3%. A slower tick between gates would gain most of it,
but changes the product's timing, and was not built. Openings and batches of proofs have random weights, so they can't be remembered.

## A second time

At 34d21b08 a run took 1,130 s: 118 s for the installs and the demo, then 1,012 s and 958 s for the two halves. We profiled one in thirty of the
tests within a process, on eight shared cores. No function of the simulator stands out any more. A quarter of the time is sums on the curve, and a fifth is idle ticks.

| where it went | change | gain by itself |
|---|---|---|
| The demo ran alone, and mostly waited for crashed homes | It runs beside the tests, after the wheel's test | Its time, about 80 s |
| The `slow` tests are a tenth of the cases and two thirds of the time. Workers steal by count, so a few were left with them at the end | Each worker begins with an even share of them | Not measured by itself |
| A worker kept its etcd cluster to the end of the run, though only eight files use one. Over 12 minutes, mostly idle, one took half a core | It ends with its file | Up to four cores, by that figure |

At bb538cf4, with 117 more cases, the halves took 982 s and 999 s, and the demo ended within them. That is one run, and other work shared the machine:
each worker of the first half got about three quarters of a core. Their tests add up to 924 s a worker, and collection takes most of the rest, so little is lost at the end.

**Not taken.** Collecting garbage takes 2.7%, and `fsync` 1%. Collection takes 35 s in each worker, half of it to rewrite assertions, but a cache has to be filled first, which takes as long.
More workers were not tried again, since the tests with processes use one to two cores each, and the machine is full.

**The same examples.** Hypothesis draws some values from the constants of every module that has been imported. So its examples depended on which tests
a worker had run before, though its seed was fixed. The pool is now settled after collection. With 25 other seeds, all 20 such tests passed.

## The quick tier

Leaving out the tests that start processes is not enough, since the rest take over two hours. Most of that is in tests with dozens
of cases. So the tier takes the first case of each test, and leaves out those marked `slow`.

A file of recorded durations would pick more exactly, but goes stale, and a reader can't tell from a test which tier it is in.
The first markers came from a run that stopped each test when it started a process, or after about two seconds. In the quick tier an audit
hook fails any test that starts a process, so `processes` stays true of first cases. Nothing enforces `slow`, since a limit on time would
fail on a busy machine.

## A flood test that failed once

`test_a_flood_of_callers_is_bounded_and_spares_other_addresses` failed once at a load of 60, and no traceback was kept.
It passed 300 runs in a row. Two things make it fail when forced:

- **One more caller.** It waits for exactly 281 callers to be pushed out, and then sees 282. On a shared machine, a node of another run may
  go on dialling a port that this test has since been given. Its nodes now listen on 127.0.0.77, and the forced case passes.
- **A stall of 11 s in the last handshake.** The dialler gives up after 10 s, as it should, and its one frame is lost. That limit was left as it is.

Which of the two struck is not known.

## Two campaigns on etcd

[T4](../bugs/T4-starved-etcd-runs.md) is still open. Pinned to one core of a busy machine, `test_blackout.py`'s `[no quorum]` falls behind
its period of 1 s, and fails with intervals that are stale for `deadline`. The period is its workload, so it stays.
