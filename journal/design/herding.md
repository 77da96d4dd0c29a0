# Herding: what makes a fleet of like devices misbehave

The worry was that thousands of devices with the same thresholds would switch together and make the price
oscillate. I built three defences before measuring anything: a random offset for each home's prices, sloped bids
instead of steps, and a day-long memory of prices. Then I took each away, on the closed-loop day (5,000 homes,
central solver, third of three like days). A reversal is a move of over 5 per MWh that is undone by as much in the
next interval.

| bids | cost | peak, kW | reversals |
|---|---:|---:|---:|
| uncoordinated homes | 5,065 | 10,309 | 2 |
| all three defences | 4,160 | 6,419 | 0 |
| no random offset | 4,153 | 6,421 | 0 |
| steps, not slopes | 4,245 | 6,375 | 0 |
| neither | 4,238 | 6,379 | 0 |
| a memory of one hour | 5,143 | 8,044 | 0 |
| every device has one fixed threshold, at 80 | 4,651 | 5,965 | 0 |
| all three, but devices react to the last price and don't bid | 8,250 | 16,188 | 110 |

**My guess was wrong.** Identical thresholds don't oscillate in this market. The price settles on the shared step
and the tied devices share pro rata. What oscillates is delay: the same curves, answering the last price. So I
deleted the random offset, which bought nothing, and kept the slopes (2% of cost) and the long memory (19%).

**The real herd was at the deadline, and one day could not show it.** The first day from a cold start looked fine.
On the second the cars all charged just before leaving, and the morning peak was nearly the evening peak that we
had removed. Devices valued energy on a scale from the 10th to the 90th percentile of recent prices. A few hours
of solar surplus pulled the bottom of that scale far below any night's price, so no car bought until it had to.
Peaks in kW over six like days:

| scale | day 1 | 2 | 3 | 4 | 5 | 6 | cost, day 6 |
|---|---:|---:|---:|---:|---:|---:|---:|
| centred between the percentiles | 6,449 | 9,200 | 6,953 | 8,462 | 8,545 | 8,352 | 3,995 |
| the same, cars keener (square root of urgency) | 6,836 | 9,175 | 6,548 | 8,409 | 8,563 | 8,217 | 3,961 |
| **centred on the median** | 6,547 | 6,489 | 6,419 | 6,420 | 6,424 | 6,423 | 4,160 |
| the same, cars keener | 6,388 | 6,353 | 5,957 | 6,285 | 5,954 | 6,283 | 4,301 |

I chose the median with plain urgency. It costs 4% more than the first row, cuts the peak by a quarter, and is the
only one that does not alternate from day to day. A test now plays two days in a row; with the old scale its second
peak is 90% of the uncoordinated one, and it fails.

**Cold starts also skew the cost.** On a first day the coordinated homes ended with far fuller batteries than they
began with, and saved 5% or 18% depending on whether that energy was counted. The benchmark now plays two days
first, and reports the change in storage beside the cost.
