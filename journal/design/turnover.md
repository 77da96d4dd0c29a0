# The residual when homes leave, return or hold

## The problem

The residual is the meter's reading less the last schedule, and the ramp limit's band is centred on that schedule. Both are wrong if other homes take part now,
or if stale intervals have passed. The band then forced the very step that it is there to prevent: 170 and 130 kW, with a limit of 70.
Nobody may know what the missing homes draw, and the record's form must stay, since older hosts and auditors check it.

## Options

Figures are the worst move of the import in `tests/console/test_closed_loop.py`, whose limit is 20 kW. There up to a quarter of the homes leave at once, and hosts differ from 1 to 8 kW a home.

| option | outcome |
|---|---|
| Put all drift during stale intervals in the residual | Not built. It is right for a factory, and makes the same step the other way when the drift is the homes' own base load |
| Move the mean home for each that leaves or returns | It is the first guess of the chosen design. Alone, it is off by as much as a gateway is unlike the mean |
| That, and under a large doubt price the band so that it only holds the last price | Built first. It passed both scripts, and failed four of six seeds, by up to 46 kW. It held the price on only one side of a wrong centre, and a cap or a nomination still moved the fleet to a wrong edge |
| Open the fleet's total at the last price, and take that for what it drew | Not built. It costs an opening, which the auditor rations |
| **The doubt bids, as a step at the last price** | Chosen. All six seeds are within 2% of the limit |

At the last price nobody has cause to move. So a residual that is flexible there, by as much as it is in doubt, takes up the error before the price moves. It needs no rule for the ramp,
the target or a nomination. Once the price is found, the step's power is folded into the residual, as little of it as clears at the same two prices, and the bands move with it.
The record is then an ordinary one. `last_kw` plus the residual is still the reading, which is how reports get it back.

## What it costs

- Under a large doubt the price stands for one interval, even if the wholesale price has moved. It does not if the guessed import would pass a target or a limit whose price has not been paid. Two earlier rules went by the last reading instead. One brought the step back above a soft target, and the other [let new load pass the limit](../bugs/TH4-the-doubt-passes-the-limit.md).
- New load at the same gate can't be told from the load of homes that return, so within the doubt it passes the ramp limit.
- Only the number of homes is compared. Two gateways that swap in one interval are not seen.
- Generators that are left out are not allowed for, since one that is silent may have tripped.
- The judge can bound what was moved, but not say what it should be.
