# What the operator can put into a bid

The auditor's rules count homes. But between two prices, only a home that responds there is any cover. An outside test found three
ways to use that, or to go round it, against one chosen home. Two are closed, and the third is measured and stated.
The attacks are in `benchmarks/chosen_home`, and their raw runs in [one file](../../benchmarks/results/chosen-home-bids.md).
In the first two the victim is a real `hushgrid home` with a battery, a heat pump and a car, whose readings come through Mosquitto.

## Teaching a home other prices

Each home used to learn the usual price from the records that it acted on. One that was kept from learning went on responding
from 100 to 200, while the crowd had moved below 100. The table gives what 16 exact totals then showed of its 20.4 kW of response, after 330 intervals.

| the operator | on 567e67d | now |
|---|---|---|
| marks every record as not the newest | 19.6 kW, exactly | 0. The home takes the outlook from those records all the same, and says that it has missed prices |
| gives it a chain of its own | 19.6 kW | 0. The home sits out, and says why |
| does that, and announces the home's outlook to it alone | 19.6 kW | 0. Its neighbours were shown another announcement, so none of its edges counts |
| waits for a new member | 19.6 kW | 0. The home has the crowd's outlook from its first record |

Now the auditor signs one [outlook](../../docs/home.md#the-outlook) an hour. It is frozen with the bid, and its hash is in the announcement, and so in the seals.

**How it travels.** A message of its own would need asking for, repeating and saving. Instead every record repeats the newest two outlooks, in about 300 bytes.
Since each is signed an hour ahead, any record of the last hour gives the same one. So only a home that has had no record for an hour by the gate sits out, and only once.
A stale first record of an hour leaves the old outlook in force. A lost auditor's log stops nothing: the outlook goes back to the first guess.

**What it costs.** In the closed-loop town with no forecast ([raw](../../benchmarks/results/closed-loop.txt)), against an outlook for every interval, generation costs 4,186 against 4,189, and the peak is 0.9% higher.
The day after a lost log costs 2.8% more, and its peak is 4.7% higher. The auditor's log carries the last day's prices in each interval's first entry, which is 2.6 kB.

**What is left.** The auditor does not check which outlooks a record repeats, since the operator could change them in a stale record anyhow. It checks [the one that a pass names](#the-next-attacker). A host with a file gateway is exempt, and whatever makes its bids must keep no memory of prices either.

## Timing a home

A host skipped the rows of a bid that are level over the ladder. So it answered sooner if the ladder missed its devices, and it would join a thousand passes an interval, at any 8,192 prices.
Now a host of up to eight agents works out every row. Right guesses of 26, from 960 passes each, where a coin gets 13:

| | car at home | battery nearly full | µs for 803 prices: car away / at home |
|---|---|---|---|
| 567e67d | **26** | **22** | 37 / 64 |
| now | 10 | 10 | 73 / 72 |
| now, but skipping rows again | 18 | **24** | |

The control shows that the limits of 20 passes and of prices on the grid only slow the attack down. It is the equal work that ends it.

My first attack got only 18 and 20 of 26 on 567e67d. It used 22 passes an interval, and a host saves all of an interval's passes each time that it joins one, which drowned the signal.
Six passes are quieter. All runs shared a busy machine, so a quiet one would see smaller differences; the last column, taken inside the process, varies by about a microsecond.

The time still grows with the number of rows, by 7 µs for a battery. So it may show which devices a home has, or that one has fallen silent. We have not attacked that.

## Keeping a home from its setpoints

A room's temperature and a battery's charge are a memory of prices too, and no signature helps. This is a model: the closed-loop town at 50,000 homes, from eight times of day, with
the victim's devices doing as little as they may. A home is *alone* if it responds between two neighbouring prices where no untouched home does. The figures are the % of homes with
something to steer, as the mean and the worst time of day. At 5,000 homes they are much the same.

| the home misses | alone at once | an hour later | three hours later |
|---|---|---|---|
| nothing | 0 | 0 | 0 |
| half an hour | 6 (19) | 0 | 0 |
| an hour | 35 (70) | 0.5 (3) | 0.1 (1) |
| three hours | 58 (85) | 17 (74) | 0.8 (4) |
| five prices in every six, for three hours | 55 (85) | 12 (62) | 0.2 (1) |
| five prices an hour, for three hours | 11 (35) | 0.3 (3) | 0 |

The outside test found up to 81%, and 19 points on usage. I did not measure usage again.

**A cure that I did not build.** A home that has missed half an hour in a row could bid a fixed load, its power at the last price, for twice as long. Against three hours
that works: at most 0.5% are ever alone. But one fresh price in six escapes it, and exposes nearly as many homes. And a home can't tell an attack from an outage. After an hour's
outage the whole fleet would answer the last price, which is [what oscillates](herding.md): 165 of the next 192 intervals had no balance, against none without the cure.

**Warnings.** They first counted six misses in a row, which the same trick escapes. Now the home's `--status` and the auditor's `not_acting` both count six of the last twelve.
The auditor has only the operator's word for who acted, and an operator can as well leave the home out for those hours. So the warning that counts is the home's own, and its owner must read it.

## The next attacker

An outside attack showed that one outlook for everybody is not enough if the operator can choose it.

- It had the auditor countersign a day of false prices, and so sign a usual price of 9,913 with a spread of 20. A battery's offsets grow with the price and the spread did not, so each efficiency responded in a band of its own.
  Weeks later it replayed that outlook, left out 1 to 5% of the homes, and read 20 of 20 victims' batteries exactly. The least spread is now a fifth of the usual price, which is what it already was at a price of 100.
- It replayed a cheap day's outlook, which moved the crowd away from a home on an exempt host.

Both need an old outlook. At first that drew only a warning, since a rule might stop the market for good: an auditor that refuses the homes' outlook countersigns no record, and so signs no new one.

| rule | what goes wrong |
|---|---|
| only an outlook that the log knows | a log that is put back does not know the true one |
| none older than some hours | after a long outage there is no other |
| none older than the last pass named | the operator can stay on one for ever |
| **none older than the last three that the log signed** | chosen. An outlook's digest begins with its first interval, so the auditor can tell its age, and homes check the rest |

A log that is lost or put back only makes that rule milder, for three hours. Three things had to be added.

- The ledger may lack the newest outlooks, if their records were countersigned and never committed. One such costs nothing. After more, the pass is refused, and the leader puts the auditor's outlooks in that stale record. It costs one interval.
- Outlooks whose key has been revoked don't count, since homes pass over them.
- An outlook was signed only in an hour's first interval, so by wasting that one the operator could keep an old outlook. Now any record will do.

The game `old_outlook` reads its victim on 20 seeds of 20 without the rule, and on none with it.

**Forging is not closed.** The auditor sees no totals, so it can't tell a false price. The usual price is a day's median, so moving it takes half a day of them, and the outlook is now of use only within hours of that.
A limit on how fast it may move would only make the attack longer, and would make homes slow to follow a real crisis.
