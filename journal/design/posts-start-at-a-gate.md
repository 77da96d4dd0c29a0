# A post starts at a gate

## The problem

A late leader took posts from after the gate: see [E13](../bugs/E13-posts-reach-closed-gates.md).

## Options

| option | why not, or why |
|---|---|
| The leader compares each post's date with the gate | A date is raised above every earlier one, so one fast clock would delay all later posts. And a newer price has already covered the older one |
| The leader marks each gate as read, in the store | Exact, but it puts a write before every pass, behind a file lock that a paused console may hold. Not built |
| **The console fixes the start, inside the store's compare-and-swap** | Chosen. The answer and the stored post name the same gate |

## What that needed

- **A gate may close while a post is stored.** Only the record then says whether the leader saw it. The answer to prices waits 2.5 s for that record, and is otherwise a 424. A control is pending until a record lists it anyway, and can only be late.
- **The console's clock now matters more.** It learnt the market's time from two records, so only after ten minutes. A leader now reports its clock's error, for its console and its MQTT meter.
- **Starts that never decrease** were the first idea. One order from a clock that was a year ahead would then have blocked every control for a year. So an order waits no longer than any later one. A start that is just one gate later is taken for ordinary skew, and is inherited.

## Cost

A reading that comes during a failover no longer counts for the closed gate. A follower's console with a fast clock names too late a gate until it has seen two records. A leader of 0.3.0 ignores an order's start.
