# Four proposed fixes that were not built

Each of these known issues had a fix written beside it. This entry says why it was left.

## KN45: add the largest rating to the blur

The blur does not hide a member of 800 kW, since an operator can average 13 blurred totals and then take an exact one without that member.
A model of just that average, with the auditor's three draws and 20,000 trials, gave:

| the blur | the error of the mean | guesses within half of the truth |
|---|---|---|
| 400 kW, as today in a small fleet | 37 kW | 100% |
| 1,200 kW, which adds the rating | 110 kW | 99.97% |
| 4,300 kW | 395 kW | 69% |
| 8,600 kW | 796 kW | 38% |

So the proposed fix hides nothing. A blur of ten times the largest rating would, but it would then be a large part of what a small fleet can move,
and a blurred opening could no longer place the search's window. We did not measure that cost on a market.

## KN48: require the board's count of each kind

`init` runs before any home is enrolled, so it has nothing to count. A line in `status` would be a warning, and no fix. An auditor that opened nothing
without the counts would stop every market that has followed the manual. We found no default that is both safe and usable.

## KN49: count the low share's hours from the ledger

An auditor that has lost its log is shown only the chain's end, by the operator whom the limit is meant to hold. It would have to fetch and check 30 days of records.
The cheap alternative is for a new log to take all hours as spent. That costs a large fleet its way through a carrier's outage for a month after one lost disk,
to stop the operator from getting twelve more hours once. Neither was built, for lack of time. `test_a_lost_log_does_not_give_the_used_intervals_back` shows the fault.

## KN88: a follower shows a dead home as connected

The leader too learns of it only at the next gate, so showing its view would cut seven minutes to five. The record can't stand in for that view:
a home that it leaves out may be connected, with no bid. So it needs the leader to store its list of hosts in each interval. There was no time for that.
