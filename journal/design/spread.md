# A spread that one dear evening does not move

The outlook's spread was the last day's 90th less its 10th percentile, so 2.4 dear hours set it. Devices doubt the forecast by half a spread.
After one dear evening, or a peak event, they therefore stopped preparing for the next evening.

## How it was measured

The homes are a tenth of [the winter week's](../../docs/closed-loop.md) semi-urban grid, with envelopes and no target, scaled to 400,000. A central solver gives the price.
The prices are Germany's of 13 to 22 January and 25 April to 4 May 2026 (Energy-Charts and SMARD, CC BY 4.0). On one day, 400 is added from 17:00 to 20:00 with no notice.
There is one seed. The script was a one-off over `benchmarks.closed_loop.week`, and is not kept. Costs are in thousands a day, at the plain prices.

Each pair is the plain week, and then the week with the dear evening. In spring that evening falls within a day of a noon of deeply negative prices, which is the hardest case.

| spread | winter: next evening, MW | winter: next day's cost | spring: next day's cost | plain week's cost: winter, spring | plain week's peak, MW: winter, spring |
|---|---|---|---|---|---|
| the last day's percentiles, as before | 399, 527 | 1,894, 1,937 | −334, −288 | 1,490, 304 | 1,054, 649 |
| the forecast's | 423, 424 | 1,902, 1,902 | −355, −355 | 1,489, 289 | 1,062, 745 |
| the lesser of those two | 399, 424 | 1,894, 1,896 | not run | 1,485 | 1,062 |
| 1.6 times the range of the quartiles | 398, 405 | 1,894, 1,895 | −370, −367 | 1,487, 284 | 1,089, 797 |
| without prices beyond 4 median deviations | 397, 399 | 1,893, 1,893 | −378, −360 | 1,486, 269 | 1,174, 863 |
| without those beyond 6 | 399, 401 | 1,894, 1,894 | −373, −309 | 1,488, 280 | 1,058, 804 |
| without those beyond 4 above or 6 below | 397, 399 | 1,893, 1,893 | −373, −357 | 1,486, 280 | 1,174, 804 |
| **without those beyond 6, and at most the forecast's** | 399, 401 | 1,894, 1,894 | −373, −355 | 1,485, 275 | 1,062, 804 |

## Why the last

- The forecast's spread alone moves the harm a day earlier, if the dear evening is among the day-ahead prices: it was 323 on that day. It also needs the auditor's file.
- The quartiles do nearly as well with one rule. But they change every ordinary day's spread, and leave the usual price shifted. A limit on deviations changes only days that have outliers.
- Four deviations take spring's cheap noons for outliers. The spread fell from 150 to 34, and homes moved in larger herds.
- Six alone let the evening through on a day of wide swings, where the spread was still 439. The coming day's prices bound it there.

After a peak event of four hours with a premium of 400, the next evening's import was 580 MW, and is now 402. With the premium every evening, a winter day cost 1,541, and now costs 1,483.

## What it costs, and what is left

A narrower spread saves money and sharpens peaks. With no target, spring's peak rose from 649 to 804 MW, and winter's steps of over 100 MW from 41 to 51 a day.
A target at the grid connection is the means to hold a peak. On the hardest spring day, 18 of the 46 that the dear evening cost remain. With that evening two days earlier, the spread stayed at 150, where it had risen to 469.

With no day-ahead prices, a dear evening still enters that hour's average, so homes prepare for another. Here that cost nothing: 2,123 against 2,136.

Only the auditor works out an outlook, and everybody else checks its signature. So the rule changes no format, and releases can mix.
