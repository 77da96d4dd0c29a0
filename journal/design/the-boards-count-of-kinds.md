# The board signs how many homes there are of each kind

## The problem

[The census](kinds-of-home.md) asked for a share of the homes that *claim* a kind. An operator's members could all claim a battery, and so be that share.
With 30% of members lying, a set with no honest battery owner passed under some secrets at a share of 0.75, and at 0.45 it read part of the bid of 64% of owners.

## The options

| option | outcome |
|---|---|
| An absolute floor, such as 3,000 of each kind | The liars fill it |
| Assume that 30% of the claims are false | It needs no count. But a kind of a fifth of the fleet is then taken as a tenth, and an ordinary outage of a quarter is stale |
| Each home's kinds in the directory | The operator reads the directory |
| **The board signs one number for each kind, and the absent are held to 1 − share of it** | A false claim adds to the homes that may be absent only up to that number |

Only the last was built. [The results](../../benchmarks/results/privacy.md#a-set-that-is-chosen-to-expose-it) have its table, at 50,000 homes.

| the set holds | worst gain on members' word | with the count | most read exactly, before and after |
|---|---|---|---|
| 0.75 | 0.6 | 0.5 | 0.1% and 0% |
| 0.45 | 42.7 | **1.1** | 97.5% and 0.2% |

The first row is of a secret under which members' word happened to hold. `tests/privacy/test_kinds_of_home.py` tries 40.

## Details

- **Liars can also deny a kind,** to make it seem too rare to protect. So the larger of the two numbers decides whether a kind counts.
- **A number far too low would stop the market** at its usual absences, as when the fleet has grown. So it is taken as a tenth of the fleet at least.
- The numbers are one more field at the end of the charter, which 0.3.1 skips. On real processes, nine hosts and the servers of e8a9c231 took such a
  directory, were upgraded in three stages and were put back. Every interval that was looked at, after each stage, was fresh.

## What is left

- A kind that the board has not counted rests on members' word, as before.
- The aim was a gain of under 1 point. At 0.45, owners of a car miss it at the worst hour: 1.3 among 20,000 homes, and 1.1 among 50,000.
  Among 400,000 it was 0.4, in one interval. Among 20,000, four secrets gave 1.2 to 2.3. We tried two cures there, with the secret that gave 1.3:

  | | gain | why not |
  |---|---|---|
  | No slack in the census | 0.5 | A refusal at the very limit would show a home's kind, and chance would refuse some losses of half |
  | A share of 0.5 | 0.8 | It does not outlast a loss of half |

  So the miss stands. Only the board's own command can bring 0.45 to a fleet under 200,000 homes.
- [The low share](the-low-share.md) builds on these numbers.
