# The share falls by itself in an outage

## The problem

A carrier that took over a quarter of the homes made every interval stale, until the board signed a lower share. That could be hours at night.
The auditor can't tell an outage from an operator that leaves homes out. So whatever it allows in an outage, it allows to a cheat.

## The rule

These figures are from a model of the attacks, with the product's estimator, made before the rule was built. Gains are points on consumption / sensitivity.

| option | outcome |
|---|---|
| An absolute floor in place of a share | The operator's 30% of members fill it. At 0.45 with 3,000 of each kind, it gained 7.7 / 33 in one interval |
| A lower default | A week at 0.45 gains 2.5 / 14 at 400,000 homes, against 0.8 / 6.0 at 0.75 |
| A share of 0.5 | It does not outlast a loss of half, because of churn |
| A share of 0.40 | The census's slack then lets even truthful members replace a kind, under 30% of secrets |
| **0.45 for a few hours in 30 days, with [the board's count](the-boards-count-of-kinds.md)** | Twelve hours add 0.2 / 0.8 at 400,000 homes, and six add 0.2 / 0.5 at 200,000. At 50,000, six add 0.4 / 1.1, which is too much |

## Decisions in building it

| question | chosen | not chosen |
|---|---|---|
| How is the month counted? | The log carries the intervals that were used, 144 numbers at most | A date by which all is paid off, as for the other budgets. A cheat could then use nearly twice as many in 30 days |
| How is a use logged? | An entry of its own | A field of the set. It would change the digest in every replica's note, so an upgrade in mid-clearing would cost the interval |
| Which sets get it? | Any that the usual share would refuse, for its homes or for one kind | Only those with too few homes. A loss of 22% that struck one kind harder would be stale, and one of 26% would not |
| Which kinds must be counted? | All seven | Only the common ones. Members who deny a kind can make it seem rare |
| How does it know the kinds of the absent? | A flag inside the encrypted census says that a set has held three quarters | A flag in the clear. It would outlive a new key, and the census does not |
| What is the fleet's size? | The homes that have run | The enrolled, who may be no crowd yet |
| When does the leader settle for it? | Once the cells that have answered lack too many by themselves | At once: a lost site's cells would be left out. After a fixed wait: each interval of an outage would pay it |

A leader holds a pass with under 60% of the agents for 5 s, so that another coordinator can do better. That would have been paid in every interval of an outage.
It now leaves out of that count the homes that an outage had already kept from the last record.

## Limits

- A lost log forgets the hours that were used, and a log that is put back forgets those since its backup.
- A replica of 0.3.1 drops the count when it begins an interval. So the board counts the kinds only once all are upgraded.
