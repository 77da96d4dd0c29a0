# One judge that knows the truth

## The problem

A review planted eight bugs in e8a9c231. The random simulator passed three: nobody is paid, every order is dropped, and no host
gets any grace. No campaign called an event, so it could not see a supplier's cap either. The causes were these:

- The judge held an answer against its own participants. Only the simulator asked what a missing generator would have changed.
- A fault of a broker or a concentrator excused every host behind it.
- The controls and events were read from the record that was being judged, and `not_acted` was checked one way.
- Every campaign ran with a `min_share` of 0, and no check of kinds.

## The options

| option | result |
|---|---|
| Play each story twice, with and without its faults | Not built. The twin's churn differs as soon as a message does, and real processes can't be replayed |
| Solve each interval again with every healthy agent | Chosen. It costs one more solve, and only where a healthy agent is missing |
| Hold only the kind of an imbalance, and not its size | Built first. In three of twelve stories with no grace, a healthy host was left out of an imbalance that was real without it too. The size is held now |
| Model every rule of events in the judge | Not built, as it would be a second `following.py`. Campaigns give only orders that the programme allows, so the model is 130 lines |

## What failed

- **Faults of brokers in the storm alone** showed the missing grace in 1 of 40 stories. Most fell between passes, or beside a
  partition that excused every host. A full story now ends with one such fault alone, as a pass begins. With the size of an imbalance held too, 5 of 20 show it.
- **Faults of brokers of 14 s,** under deadlines of 15 and 25 s, failed 3 of 80 stories with no planted bug. A home was left out of a fresh
  record, and once the price was false. No grace is promised beyond half of the deadline, so the nemesis stays within 0.4 of it. A stale record would be the better answer there.
- **Two lists of a supplier's at one gate** were first modelled one after the other. Only the later counts, by design.
- **A campaign with events** lost an order and a price at a rotation. The campaign had revoked the old key as stolen, which voids its posts.

## What it found

- After the auditor's log is lost, a generator that had bid refuses the second token, and the record says `shortage`. `test_second_token.py` scripts it.
- A healthy home can be left out of a real surplus, whose size is then false. That took a broker's freeze in a second pass, or heavy loss.

## Two failures of the default campaign

**It went stale with `too_little_cover`,** after waiting out the deadline of 240 s. Its 40 homes had the 60 generators of a large scenario. Generators take
places in the rings but hide nobody, so some home had one other home for a neighbour, and 2% of homes crash in each pass. On 20 drawn graphs each:

| homes | generators | graphs in which one home's crash costs the interval | outages of a fifth of the homes that do |
|---|---|---|---|
| 40 | 60 | 19 | 264 of 400 |
| 100 | 60 | 1 | 22 of 400 |
| 40 | 20 or 10 | 0 | 0 of 400 |
| 100 | 25 | 0 | 0 of 400 |

Rings of homes alone would mend the product, but every node derives the graph, so that needs a new protocol. It was not built, and
[the limit](../../docs/limits.md#known-limits) stands. The campaign now has a generator for every three homes that run alone. Those of the tests share hosts, and keep their 60.

**It failed `right_setpoints` with no bug.** With no period, a host whose clock jumps during a pass marks the last record's setpoints stale, cut to the bids that it has just
read. The rule took a later gate into account only where there was a period. A campaign of clock jumps alone showed it three times in 90 intervals, and none is left by
the new rule: a second act on one record may be cut to the next gate. The first try allowed that for 10 s after a jump, and one host took 12 s to give up its check of the time.
Seed 90416, which first showed the finding, left no history, so that it had this cause is an inference.

## Why `--plain` and `chaos --grid` are switches

The default rules refuse many intervals of a harsh story, which then test no price. `--plain` keeps those, and the stories of pinned seeds.
A grid connection takes up any shortage, and mostly sets the price, so a campaign with events can't show a false shortage.

## What it still can't see

- Orders that someone gives at the console of `hushgrid run --http`. The judge then takes the records' word.
- Whether a home that was wrongly listed during a fault gets its late receipt. `test_late_receipts.py` scripts that.
- A refusal by the check of kinds in a story. A kind needs 100 homes on their own hosts, so in small fleets the check runs and never refuses.
