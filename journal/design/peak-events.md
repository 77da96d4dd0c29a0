# Peak events

## The problem

A cooperative earns in a few announced hours, and the market could only react to a price at the gate. A study of 7,486 homes on SimBench's semi-urban grid,
with a flat price and an event from 17:00 to 20:00, compared ways of calling one. These are single runs, with no power flow.

| how it is called | cut by hour, MW | the day's peak, MW |
|---|---|---|
| no event | | 13.1 |
| 400 more on the wholesale price | 5.9, 1.9, 0.3 | 14.2 |
| a target 3.3 MW under the highest hour | 1.7, 2.9, 3.1 | 13.1 |
| a target 6 MW under it | 4.4, 3.2, 0.5 | 13.1 |
| that, with the 400 in the forecast | 4.4, 5.6, 6.0 | 17.0 |
| that, with a guard | 4.4, 5.6, 6.0 | 13.2 |

So an event needs all three: a cap, a premium in the forecast, and a guard. But the forecast was kept from the operator on purpose: see [planning](planning.md#one-forecast-from-the-auditor).

## What was chosen

**Events are a list in the record's controls.** They then outlast a leader and the loss of their post, reach every home, and are in the export, with no new message.
Each is an array of about 40 bytes: five add 253 bytes to a header of 1,364. The list keeps the month's events, so the auditor needs no state to count them.
It compares two lists, which takes 0.1 ms with the leader's terms when 30 events are unchanged, and 0.6 ms when one is added.
A counter beside the live events would be smaller, but the auditor could not check it after several orders at one gate.

**The auditor uses the leader's own functions.** If the two disagreed, the market would stop. A property test plays random orders, and checks that the auditor allows every result.

**A cancelled event counts once a forecast may have had it.** If none counted, calling and cancelling would shape the forecast without limit. If all did, a slip of the finger would cost one.
An operator can move the signing of an outlook within its hour, by making intervals stale. So an outlook takes only events that were called by that hour's first gate, and the rule needs no knowledge of outlooks.

**The clock's hours count as well as the forecast's.** `init` puts the first gate on any five minutes, so with the forecast's hours alone, most deployments would refuse every event at 17:00.
The premium is then shared between two hours. Any start at all would give the operator twelve sizes of premium.

**The cap is a target, and not a limit.** A limit would send the price to the market's cap, 17,500 by default, whenever an event asks too much.

**Opting out is sitting out.** A pause would have been private, but a paused home is listed as taking part, and would be paid. Sitting out uses the lists that exist. It counts against `min_share`.

**The VEN keeps no state.** A file of its own would differ between coordinators, so after a failover it could not cancel what another had called. It reads the posted orders instead.
Only the last 100 are kept, which limits how long it respects an operator's change. That was a mistake: see [following a supplier](following-a-supplier.md).

**"The day before" is the only baseline that the console shows.** In the study a true cut of 5,338 kW read as 5,942 that way, and as 7,588 with the usual adjustment by the hours before, since homes charge then.
Adding up the homes' own plans predicted a cut within 3% from eight hours ahead with a flat price, but needs another sum over the homes, and was not built.

## Wrong guesses

**That an event ends with its guard.** The study, and our first runs, gave the auditor day-ahead prices. Without them it forecasts from past days, and the event raised four hours of the usual day from 60 to between 81 and 105.
On the second day after, homes charged ahead of that with no guard, and the rural grid peaked 8.0% above the guard. Prices at which a cap or guard binds are now left out of the usual day, which gives 0.8%.
A longer guard would only have hidden it. The flat cases now have no day-ahead prices, and are judged for two days after.
That also raised two of the six guards, which are the highest quarter hour of those days with no event. The lower guards had held too, within 0.7%.

**That the model's devices could stand in for real ones in a failover.** The event on real processes was run three times, each with the leader killed 50 ms after the gate of interval 90, which was stale.
The middle hour was 927 kW in the first run, for a cap of 931, and **959 kW in the second, 3.0% over**. A host holds 2 s after a deadline, which with a period of 3 s is after the next gate.
The model sent devices that had been told nothing to their defaults. A central run with just that interval on defaults gives the same 959.2 kW.
The model's devices now keep their last setpoint, as promise 4 has it, and the timing is unchanged. The third run gave 927 kW.
That interval was stale because its deadline, 2.4 s, is shorter than a failover. At a period of 10 s the new leader committed it 3.14 s after the gate, none of the 144 was stale, and each hour was 931.0 kW.

## What is not met

**With hourly prices, the last hour is 4 to 13% under the cap.** The cap binds in only 10, 4 and 6 of that hour's 12 intervals, on the semi-urban, rural and urban grids.
In the others the price is the wholesale price, so nobody is held back, and only a subsidy would raise the import. While it binds, the mean import is within 0.4% of it.
A cap that asks for 99% of the deepest cut, in place of 90%, binds in all 36 intervals, and each hour is then within 0.81%. The semi-urban grid with flat prices was not run at 99%.

**An event widens an attack that was already open.** Showing one home a forecast without the event, or a forged one, reads nobody, as before. But the premium spreads the prices at which homes respond.
Of 5,000 homes, 2.5 are alone at some price in an average hour around an event, against 1.4, and 9 at worst, against 2. Of homes kept from their setpoints for an event's three hours,
12% then stand out, against 11%, but 71% at the worst time of day, against 46%. An operator chooses the time. The programme limits only how often.
The rise is all in heat pumps, from 20% of the victims to 54%. Batteries and cars stay at 8% and 22%. At two other times of day the event lowers the share, from 13% and 22% to none.

- *A wrong guess: the operator could do as much before, by setting the price.* With no event, a price of 0 for those three hours exposes 44% at worst, and for six hours 26%. So the gain is real.
- *Decoys.* In each interval 2% of the homes bid the prices of a room and a battery in a random state, within their true limits. The worst share is then 19% with an event, and 20% without.
  It was not built. It may defeat only our measure, since decoys change in every interval while a victim's kink stays. And a decoy's battery may charge in an event, at its owner's cost.
