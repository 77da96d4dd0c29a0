# Generators that start and stop

## The problem

A trial as an operator held a 5 MW engine at its least output of 2 MW at a price of −50. `min_kw` meant "must run", and with `min_kw = 0` it
would have run at outputs that it can't keep, and started for every quarter hour that paid. The only control dropped it to zero at once, outside the ledger.

## Who decides

| option | why not, or why |
|---|---|
| A bid with a start cost, and commitment by the leader | Not convex. One price would no longer support the schedule, and the proofs and the search rest on that |
| The operator commits each unit by hand | It can't be right 240 times a year, and it needs a control for each start |
| **The unit decides before the gate, from the signed forecast** | Each bid stays convex, and the pass does not change. It costs a backward sweep of 288 steps at the generator's gate |

The price is that a unit takes the price as given. One that an island can't do without can stop, cause a shortage, and start again.
The manual says to leave such a unit as one that never stops.

## Which prices it expects

The forecast is hourly, and knows nothing of a shortage or of a target that binds. So the last price's difference from it is added, and fades.
Its half-life was chosen on the first 90 days alone (`python -m benchmarks.devices.engine PRICES --days 0 90`). Shares of the best margin:

| half-life, in intervals | quick engine | slow engine | quick, with no day-ahead prices |
|---|--:|--:|--:|
| 0: the forecast alone | 98.3% | 97.0% | 12.6% |
| 3 | 98.6% | 97.0% | 54.8% |
| **12** | 97.2% | 95.7% | 78.7% |
| 48 | 88.9% | 86.4% | 79.6% |

My first guess was 3, which is best when the forecast is right. But in this benchmark the forecast is the hourly mean of the very prices that clear,
and a real one is worse. 12 gives up 1.4 points there, and gains 24 when the forecast is poor.
Over all 395 days it earns 98.6%, 98.3% and 92.2%, against 39.9% for an engine that never stops. The year flatters the last case: in those 90 days margins were thin, and it was under 90%.

## Least times

They count in the market's intervals, so a host's clock can't shorten them. They count from the gate at which the meter first shows the change, and not from the
command. That costs up to one interval each, and needs no rule for a late record, a stale interval or a start by hand.

A trip needed a state of its own. The check that a device follows its setpoint excuses whatever its new bid would not allow, so an engine that went straight to `off` would
have raised no alarm.

## An outage

| option | why not, or why |
|---|---|
| Ramp the command down at the host, once it is out | The ledger would lack that power, and the plant would be told another figure than the record's |
| The unit alone stays at zero from the set time | A file gateway, or an older release, would ignore the order |
| The leader takes it out once its line is zero, or stops falling | It needs state from two records, and a rule for stale ones |
| **The order has two intervals: when the ramp begins, and when it is out** | The console works the second out from the unit's report. The leader only compares numbers, and every host obeys the end |

The outage is a further field of the record, since the keys of the controls are fixed. So it survives whatever the ledger survives.

A first version also bid a generator at zero while it was out. Two old tests caught that: it does not know that it is back until the record comes, so it lost an interval.

## The console

The reports go beside the protocol, from the generator's host to every coordinator, and end in the health file. In `Acted` they would have reached only
the leader, once an interval, and have added to a message that every home sends. In the record they would have needed the auditor's trust in a meter.
