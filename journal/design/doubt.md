# Doubt: who is in the price

This replaces the verdicts of [counted rounds](counted-rounds.md), and all of [grace](grace.md). Counted time still paces the asks.

## The problem

At 95b2a6c3 one timer did two jobs. It said when to stop waiting, and it was taken as proof that a host was not healthy. A home had 0.4 s and a cell 25 s.
The leader then asked only for `min_share`, so a quarter of the homes could go. A review timed 50,000 emulated homes on full cores in turn with e8a9c231:
6 of 9 prices were wrong, against none. With the generators' brokers away for 41 s, the price was 172 for 94.

## The options

The review tried the first four as rough patches, on 22 or 23 cores. Its figures are healthy homes left out, of 146,849 turns.

| option | left out | why it lost |
|---|---|---|
| A fixed 4 s, while over 0.5% are missing | 11,267 | An overloaded process answers after 20 s or more |
| and the 4 s start again when another host comes back | 496 | 0.5% of the homes move the price by about 1.2% |
| and only 0.1% may be left in doubt | 33 to 167 | One home was out three times running. Once, on a noisy host, 6,628 were out |
| Drop at once, and sum again if the dropped speak | not built | They had not spoken by the first opening, and their neighbours' keys are shown by then |
| **Waits that grow with what is missing** | see below | |

One wait for everything can't be right. A group whose lines are all dead for 10 s gives no sign until it is back, so it needs over 10 s, and TCP's
backoff makes that 12.9 s. But that for every dead home would be needless. So there are three: 1.5 s for up to 0.1% of a cell, 4 s for up to 0.5%, and 14 s for more.
14 s is under the 15 s for which a cell prepares, so an outage that began before then costs nothing.

## What was built

- `cell/doubt.py` is the rule, as a pure function of the missing hosts' silences and weights.
- `cell/absences.py` is the one table. It replaces `Grace`, `History`'s `given_up`, `lost`, `still_silent` and `_answered`, `CellPass.back` and `_is_away`, and `Planner.expected`.
- The cell waits inside the plan, so no key is shown for a host in doubt. It applies the same rule before the plan, and to its finished total. `Summed.in_doubt` carries
  that last verdict. So a mistake in any other wait costs a second plan, and not an answer.
- `coordinator/opening.py` is the only way to an opening. The leader waits for every cell until the deadline. `lateness.py` is gone, with the waits for crowds,
  near misses, the weights for a host that was left out, and the dropping of small generators.
- A hello now says for how long the host has run. A home that started after the gate can't bid, so its return is no reason to wait. Without that, homes that come
  back over a minute would have held the rest of an outage in doubt for that minute.

## Wrong guesses

- **That any two homes could go after 4 s, as in `closing`.** In a fleet of 300, two homes that were held up for 5.5 and 10 s were left out, which broke promise 5.
  So a small fleet now waits 14 s for one dead home.
- **That a doubted host which had been sent two echoes was silent.** The second can follow the first within one review. A root that waited for a dead child then seemed to answer late,
  which doubled every wait.
- **That `not_prepared` proves a restart.** A whole cell could say that if its hosts had dropped an old server's seeds. Only a hello proves it now.
- **Five more,** which an independent test found on real processes within half an hour: TG1 to TG5 in [the bugs](../bugs/README.md). Most were in what the cell or the leader remembers between intervals.
- **That a root which is absent and returns echoes has lost only its last calls.** One that never bids does that too, and got its whole time for work twice.

## What it costs

`field --swarm --homes 50000 --intervals 10` ran three times in turn with 95b2a6c3, on a draft of b121a77c. The median interval took 14.3, 14.3 and 15.2 s, against 5.1, 5.0 and 5.8.
The slowest took 22 to 23 s, against 6.4 to 8.4. `check` was clean in all six runs. The standard faults spread their crashes over the clearing, so a longer one has fewer before the bids.

`field --homes 50000 --emulators 26 --intervals 3 --idle-s 0` ran on 22 cores, in turn with 95b2a6c3, with the seeds 91201 to 91203. At b121a77c, `check` was clean, and no healthy home was left out.
An interval took 49 to 60 s with one pass, and 91 to 107 s with two. A home had 40 to 42 messages in the former, and 77 to 84 in the latter.
At 95b2a6c3, four of the nine intervals were stale, three prices were 3 to 8% off, and a single pass took 31 s. It was not run on 32 cores, or with real loss.

- A cell that has moved knows nothing of its hosts, so it waits again for those that are dead.
- A trial's deadline of under 60 s cuts the waits to a quarter of it. Otherwise one dead host would make its intervals stale. Faults of servers are never cut short.
- A cell whose brokers are both gone now costs one stale interval. After that the market goes on without its homes, since otherwise one pair of brokers could stop it for good.

## What won time back

[The leader now judges the whole fleet](doubts-of-the-fleet.md), which also says what came of the other ideas.
