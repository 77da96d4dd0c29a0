# A model's review of the three pages

A model that had not written [the pages](pages.md) looked at `benchmarks.screenshots` at 390 and 1,280 px, as a new operator, a householder and a member, before it read their code or manual.
The pictures of a water heater, a cooler, a battery with modes and a running event came after it had read the code. No person has tried the pages since they were rewritten.

Most faults were of one kind: the page had the fact, and its top said that all was well. The tests had passed, since they looked for text anywhere in a card.

## The home's page

| what confused or misled | now |
|---|---|
| With a late car or a silent charger, the top was a green "Smart control is on". The warning was off a phone's first screen | "Needs your attention" comes first, with a link to each card |
| An event promised "Your car will still be ready on time" beside a dead charger, and spoke of rooms in a home with no heating. It did not say what an event is, or what opting out costs | It says both, and promises only that the owner's limits come first |
| "Just now it charges below €0.282" read as a bill | "It charges if a kWh costs under €0.282" |
| A waiting car did not say that it would still be ready, nor a resting tank that there would be hot water | Each says so, unless it has a warning |
| The price was €0.356 over a forecast that ended at €0.170, and a waiting car had a plan of charging now | The page says that the price is well above what was expected, so plans may change |
| A large "Charge now" was under "Charging at 7.4 kW" | While it charges, the button is "Keep charging at any price" |
| A cooler was "Running". A hot tank had "no need to run now, or your home's power limit leaves it too little" | "Cooling", "The water is hot enough", "Your rooms are cool enough" |
| A battery with modes showed no mode, and was "waiting for cheaper power" where one expected it to supply | It shows the mode, and says that it supplies only its own home |
| "Saved, but see the warning" was green. "Last heard 1 seconds ago" | It has a warning's colour. "Less than a minute ago" |
| What left the house was headed "1 × acted" and "3 × ratio" | The meaning comes first, and the technical name under it |
| The meter said 0.4 kW beside 12 kW of charging | It says that it might not include the other devices |
| "The home does not answer" gave no advice, and the password was in "the home's file" | Both say what to do |

## The members' page

| | now |
|---|---|
| One had to read the chart to find the cheap hours | A sentence gives the lowest and the highest, at home too |
| A running event was "to come" | "Now until …" |
| "Devices plan as if power cost €0.300 more" did not say whether power would be dear, or how to help | It says both |
| "It has warned", "An outage does that" and "A warning is no proof" were riddles | They are plain sentences |

## The console

| | now |
|---|---|
| With five cells and 39,528 hosts down, the top showed nothing. The alarm was 2,000 px below | Each alarm that is no banner is a reminder at the top, with its count |
| "Fresh" stayed green under two red banners, and stayed "Fresh" with no contact | It is amber with "but see the alarms", and "Unknown" |
| On a phone, 800 unnumbered squares filled more than two screens | Each site shows its troubled cells by number, and the others on request |
| With a generator lost, its panel said "none of 1 is out". Its chart vanished, so "Take out" moved | The row is red and says "lost". The chart stays |
| A dead host was "slow" for its first seconds | "Slow or silent", and the advice starts with whether it runs |
| A called event showed only at the foot. Changes had "event 1212, through interval 1247" | A reminder at the top. Changes gives times, and the form's names for terms |
| The price had no currency, and "1 pass, 6 rounds, by tree" under it | It has the currency, and the price per kWh. The passes are with the clearing time |
| Fresh, gate, residual, agent, guard, peak price and "0 can't tell" were not explained | "What these words mean", and a line under each form |
| Ended alarms differed only in colour | They start with "Ended" |
| "No answer could be shown right before the deadline" has two readings | It has one |

## Left as it is

- The home's page has no figure for the whole home's power now, which evcc has. It would have to be withheld whenever one reading is old.
- A home that has opted out of a running event shows "No price now", since it gets no setpoint.
- Two banners fill half of a phone. They scroll away.
- A price near the edge of "about usual" can change its label when the outlook moves.
- Fields for times and dates follow the browser's language, so "03:29 PM" can stand beside "19:29".

## The tour at both widths

Each page is open twice, so the waits are shared, and nothing is resized. The tour took 55 s at one width, and 49 s at both, less the next step.
Showing that an acknowledgement does not cover a second host added 19 s, since a killed host behind a broker is counted as gone only after about 10 s.
The owner's choices now fill the first of those two waits, and the whole took 56 and 61 s. Each figure is of one run, on 32 cores with a load of 40 to 55.
