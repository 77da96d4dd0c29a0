# Tomorrow's plan, from the ledger

## The problem

A fleet that follows prices is harder to foretell than one that does not. In the closed loop, the mean of past days missed the steered import by 95 MW in
winter, and the unsteered one by 42. A supplier charges for that miss. And an event's MW could be reported only against the day before, which is further off still.

## The forecast

Options were tried on the four weeks up to 22 January and up to 4 May 2026, with seed 1 and a ramp limit of 50 MW, on each of the last 14 days.
[The manual's](../../docs/plan.md) figures are from other weeks and seeds. Each is the mean miss of a half hour, in MW at 400,000 homes.

| model | winter | spring |
|---|---|---|
| (the unsteered fleet, by the chosen model) | 41 | 53 |
| the mean of past days | 95 | 76 |
| plus how dear each half hour is against six windows around it | 78 | 66 |
| with slopes that vary by the time of day | 75 | 66 |
| **and two degrees of softness** | **73** | **65** |
| with those features' recent means too, for stores that have filled | 73 | 64 |
| by the quarter hour | 72 | 65 |
| fitted on the clearing price | 77 | 67 |
| a battery, two houses and two cars, each planned by a dynamic programme, as the features | 78 | 68 |
| those and the windows together | 71 | 65 |

I expected the model of stores to win, and it did no better than the windows. Everything levels off at about 1.7 times the unsteered miss in winter. My guess is that
the rest is moves of a few hundred MW between half hours whose prices differ by almost nothing.

That suggested the cure: such moves are worth little, so a small price stops them. With each plan nominated at **10 per MWh** for 13 days, the last week's miss
was 39 and 45, under the unsteered fleet's. It cost 8 thousand a day of the winter's saving of 154, and nothing in spring. At an imbalance price of 30, the 34 MW
that it no longer misses in winter are worth 24 a day. The fit then learns from days that followed its own plans. It did not drift in those 13 days, and longer was not tried.

Summing the devices' own plans, in 96 blurred columns, was not built. It changes the pass, and opens more.

## The offer

Each of 64 events of two hours was played with a cap of zero and four hours' notice, to find the true floor.

| the floor is taken as | winter, 17:00 (true: 128 to 237) | winter, 03:00 (0 to 48) |
|---|---|---|
| the lowest of past days | 226 | 525 to 594 |
| **the fit's import with the premium added** | 266 to 347 | 344 to 436 |

The lowest past day offers nearly all that there is in the evening, with no margin, and a fifth of it at night. The fit's floor was above the true one in every winter event,
so it needs no margin of its own. In spring it goes below zero, where a target can't follow.

## The day's saving

The first version compared the day's cost with buying the same energy evenly. In a sunny week that showed a *loss* of 27 to 56 thousand a day, while the true saving
was 229 to 240, since any fleet with panels buys at night. The fit's response to prices gave 67 against a true 139 in winter, and 225 against 359 in spring.
For an unsteered fleet it gave −9 and −68. So the console shows that, and calls it a low estimate.

## Events

An event that sheds needs a cap for each half hour. One cap at the plan's mean would let the import rise in a cheap half hour, and one at its least would shed far too much.
The event's own array can't grow, since 0.3.1 would refuse the record. So a further field has the plan's half hours, and they outlast any loss of posts.

Starting at any gate removed one rule, and cost another: `settle` can no longer tell from the clock that a cut ledger hides no event. It now needs the board's word on where a chain ended.
