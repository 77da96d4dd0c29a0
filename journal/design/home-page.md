# The home's page, and its owner's controls

> **Superseded in part** by [pages.md](pages.md) and [limits-and-measured-bids.md](limits-and-measured-bids.md). The page was redesigned, and limits now win against every control.

**The problem.** Tried as a new user would, a home could change nothing without editing its file and restarting. It showed `STALE`
alike for a dead auditor, a revoked token and retirement.
The choices below were made by reasoning and then tested. The options that lost were not built.

**A control changes the next bid, and nothing else.** Telling the charger at once would feel quicker, but the home would leave a setpoint
that the market has balanced, and would pass the checks that keep a bid safe. The price is a wait of up to five minutes, which the page states.

**"Charge now" is fixed load, up to the home's limits.** Pretending that the car leaves now needs no new code, but what a car *must* draw passes the envelope and the fuse.
Bidding just under the cap respects them, but few homes respond there, so two totals would show who pressed the button.

**A paused home still bids,** what its devices draw. Leaving the market would put it on the record's left-out list, which tells the operator
and takes cover from the others.

**h11 and a hundred lines, on a thread of its own.** A home installs no extras, which rules out FastAPI. Python's `http.server` takes a thread for each visitor and is not meant for use.
The `websockets` server reads no request bodies. The HTML is made in the home and works without scripts.

**Who may use it.** The cookie's `SameSite` is not enough against forged forms, because another port of the same machine, where Home Assistant often runs, counts as the same site.
So a form must name this very origin. The Host header must be one that no web site can own, against DNS rebinding. Guesses are limited to 5 in five minutes for an address and 25 in all,
so a guesser on the home network can keep others from signing in, though not end their sessions. The password is in the home's file in clear, beside its keys and other passwords; a hash would protect nothing that they don't give away.

**Reasons come from what the home can see.** A stale record gives its own. A broker says that it refuses a token. A retired home reads that in its new directory. One that is not sent it, or is revoked, is told nothing,
but it hears the leader's beacon and gets no record, and says that. It can't tell those two apart.

**Home Assistant** 2024.3.3 was run by hand against a real home. It found all 21 entities, and its switches, numbers and text took effect. With the blueprints, a sensor in watts
became a heat pump's reading and a number followed the battery's setpoint. The device was handed back on a pause, and between 15 and 24 s after the agent was frozen.

**What it costs.** By hand, from a wheel with no extras on Python 3.11.2, a home with a meter, a battery and a charger held 74 MB. Under 30,000 wrong passwords in 20 s it held 75 MB, and all 10 intervals were fresh.

**Plans** play a device's own bids forward through the forecast, so they can't drift from the models. A wrong guess: that a car would plan all its energy in the four cheapest hours. It put 17.9 of 20 kWh there, since it does not trust the forecast that far.
