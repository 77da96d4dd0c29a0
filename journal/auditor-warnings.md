# What the auditor's log can show

Within its rules an operator can still hasten the slow leak from totals, in two ways: it drops one home again and
again, or it opens prices that the search does not need. The auditor can't refuse either, since it can't tell a
dropped home from a crashed one, and sees no totals. So it warns. A warning that is often false will not be read.

## Homes that are dropped

Counting the intervals that a home misses would name every home that is switched off. Reading only the records
would miss a home that is dropped in an interval which never gets one. So we count **drops**: in one opened set,
out of the next, and not on the bench. That one count covers each trick that we could think of.

A fixed limit can't serve both a quiet fleet and a stormy one. The limit is the count that the fleet's own average
over the last day would reach with a chance of e^-25, by the Chernoff bound: 15 drops if the average is one or less.
A running score (CUSUM) would need less memory, but depends on where it was started. With a window, a member who
reads any range finds the warnings that the auditor logged.

`python -m benchmarks.privacy.dropped_homes`, with 2% churn, three sets an interval, and 20 victims of each kind:

| the victim is dropped from | named, at 400,000 homes over 7 days | the median, after so many intervals |
|---|---|---|
| a later set of each interval | 20 | 26 |
| every 2nd interval | 20 | 51 |
| every 5th | 20 | 128 |
| every 10th | 20 | 243 |
| every 12th | 19 | 355 |
| every 20th | 0 | |

None of the other 399,880 homes was named, nor any of 9,880 in 90 days. It costs 28 ms of CPU an interval at 400,000.
Unseen: rare drops, long spells in and out, and an operator that raises the average by dropping everybody often.

## Openings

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
Unseen: about two nested openings an interval, and a few more in passes that were not needed.

## What testing the rules found

- **A new directory exposed a seal.** A set's seals were summed over the agents that the *current* directory listed,
  and a repeated request is free. So after a home was retired in mid-interval, the same request gave an answer that
  differed by that home's seal. Now a request must name the auditor's own directory, and that is checked again after
  the log is written. The leader starts the interval again.
- A replica with an older directory than the last set crashed on it. It now refuses.
- All coordinators shared one queue, which any one could fill. Each now has its own limit.
- Still open: a log that is put back to the middle of the interval in progress keeps its token. A replica that
  stayed up notices, and one that restarted does not. And in a run with no period, a coordinator can end the
  market by asking for a far interval, since intervals only rise.
