# What the auditor's log can show

Within its rules an operator can still hasten the slow leak from totals, in two ways: it drops one home again and
again, or it opens prices that the search does not need. The auditor can't refuse either, since it can't tell a
dropped home from a crashed one, and sees no totals. So it warns. A warning that is often false will not be read.

## Homes that are dropped

Counting the intervals that a home misses would name every home that is switched off. Reading only the records
would miss a home that is dropped in an interval which never gets one. So we count **drops**: in one opened set,
and out of the next, whether they were opened blurred or exactly. That one count covers each trick that we could think of.

A fixed limit can't serve both a quiet fleet and a stormy one. The limit is the count that the fleet's own average
over the last day would reach with a chance of e^-25, by the Chernoff bound: 15 drops if the average is one or less.
A running score (CUSUM) would need less memory, but depends on where it was started. With a window, a member who
reads any range finds the warnings that the auditor logged.

`python -m benchmarks.privacy.dropped_homes 50000`: seven days, two sets an interval, and 20 victims of each kind. [The raw runs](../../benchmarks/results/auditor-warnings.txt) have all of this page's newer figures.

| the victim is dropped from | with 2% churn: named | the median, after so many intervals | with 0.04%: all are named, after |
|---|---|---|---|
| the blurred set of each interval | 20 | 25 | 15 |
| every 2nd interval | 20 | 51 | 29 |
| every 5th | 20 | 128 | 73 |
| every 10th | 20 | 258 | 143 |
| every 12th | 17 | 684 | 169 |
| every 20th | 0 | | 293 |

None of the other 49,880 homes was named. It costs 2 ms of CPU an interval.
Unseen: rare drops, long spells in and out, and an operator that raises the average by leaving everybody out of records often.

**Invented sets.** A blurred set needs no pass, so an outside attack raised the average with sets that nobody had played. Counting exact sets apart still let it hide drops from blurred ones.
Now only exact sets make the average, and all sets count against a home. No rule can refuse such sets: a real pass is as cheap for the operator, and honest sets shrink too.

**Cells.** A broker that keeps failing drops half a cell again and again, and would name every home in it. Comparing a home with its cell's average would end that, but an operator could then
fail the cell 14 times a day, unwarned, and so raise a quiet fleet's limit from 15 to 48. Instead a drop that takes a quarter of a cell counts once against the *cell*, and not against its homes or the average.
The limit is the same for both, so failing a cell buys 14 more drops at most. Our first version could be fooled by an invented set in which the cell failed just as the victim was dropped. So exact sets are also counted alone.

## Small sets

A set under nine tenths of the enrolled homes draws a warning, since [three quarters can expose a home](../../benchmarks/results/privacy.md#a-set-that-is-chosen-to-expose-it) in one interval.
On real processes under the standard faults, 70 intervals on 16 hosts drew no warning of any kind. On 12 hosts, the stalled one and the crashes are 10.2% of the homes, and 49 intervals of 60 drew this one. A whole day on 12 hosts drew no other.
We could have excused one whole host. But a host may carry an installer's batteries, and those are just the homes that a cheat would leave out.

## Openings

Only exact openings count now, and only one pass has any. The limits below were chosen [when several passes had](one-exact-set.md), and the last paragraph checks them again.

An honest pass is nested: each opening lies inside the range that the earlier ones left. The record's two prices
give every sign of the last pass, and any other pass is allowed the crossing that suits it best. This needs no
limit, and was never broken in 912 intervals of the simulator, with its faults and changes of leader.

A careful cheat stays nested, by closing in from afar. Our first guess was a limit on each interval's count. But
where the price moved under four steps the honest search took about 4 openings, and sometimes 9, so a safe limit would let a
cheat double them. Instead we add up, over a day, the openings beyond what is *ample*: 4, one more for each doubling of the
price's move, and 2 for each of up to two later passes. These gave the worst honest day, of 60 on seed 3:

| calm | a doubling | a later pass | excess on the worst day |
|---|---|---|---|
| 4 | 0.8 | 3 | 218 |
| 5 | 0.8 | 2 | 101 |
| **4** | **1** | **2** | **65** |

The limit is 150. `python -m benchmarks.privacy.needless_openings`, on other seeds and a later tuning of the search,
for 39 days of calm, jumping and inelastic markets, at 200 to 400,000 homes:

| the operator | days with a warning | first, after so many intervals |
|---|---|---|
| is honest | 0 | |
| opens one more price after the answer | 39 | 1 to 2 |
| opens 1 more, nested | 0 | |
| 2 more | 15 | 170 to 285 |
| 4 more | 39 | 58 to 231 |
| uses all that it may | 39 | 10 to 17 |

The worst honest day had an excess of 28. Run it again after any change to the search.
Since [small fleets open less](slow-attacks.md#openings-that-tell-less), six days at 200 and 3,000 homes had an honest excess of at most 3. On one of them, inelastic, 4 more went unseen.
With one exact set, nine honest days at 200 to 50,000 homes drew no warning, and had an excess of at most 10. Using all 16 openings was warned of after 16 to 32 intervals.
Unseen: two nested openings an interval, and on three of those days four.

## What testing the rules found

- **A new directory exposed a seal.** A set's seals were summed over the agents that the *current* directory listed,
  and a repeated request is free. So after a home was retired in mid-interval, the same request gave an answer that
  differed by that home's seal. Now a request must name the auditor's own directory, and that is checked again after
  the log is written. The leader starts the interval again.
- **The operator could keep the auditor on an old directory,** since it was the one that passed them on. Now `enroll` offers each to the auditor, which adopts it after a day if the leader has not brought it.
  Adopting at once would restart a clearing for each enrolment. Directories that expire would stop the market when a board forgets. A day gives the operator nothing that it did not have the day before.
- A replica with an older directory than the last set crashed on it. It now refuses.
- All coordinators shared one queue, which any one could fill. Each now has its own limit.
- Still open: a log that is put back to the middle of the interval in progress keeps its token. A replica that
  stayed up notices, and one that restarted [only warns](one-exact-set.md#a-log-that-is-put-back). And in a run with no period, a coordinator can end the
  market by asking for a far interval, since intervals only rise.
