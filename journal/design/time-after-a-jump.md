# After a jump of its clock, a host asks three others for the time

**The problem.** A host can't tell a clock that is set from a machine that was suspended. [The last rule](what-devices-are-told.md) took every
jump for a suspension, so a fresh record went unfollowed after any step ([K66](../bugs/K66-a-step-of-a-clock-cost-the-interval.md)).

| option | |
|---|---|
| Believe the cell | It was the rule once. A leader that slept too made a host take an old record ([N503](../bugs/N503-a-server-that-slept-too.md)) |
| Believe the cell and the auditor | The rule of 2374d0c. It fails if both resume with their clocks behind ([N344](../bugs/N344-resumed-with-the-old-time.md)) |
| Read `CLOCK_BOOTTIME` | Not built. It counts a guest's own sleep, but need not count a hypervisor's pause |
| The cell, the auditor and most neighbours that answer | Chosen. Every test of a suspension passes unchanged |

**Decisions.**

- The question is not "did I sleep?" but "is my own time right?". So a host that did sleep also follows a record that is still in time.
- The evidence is positive. With no answer the host holds, as before, so an operator gains nothing by dropping messages.
- A record is put off, and not followed as stale and then again as fresh. Setpoints still go only from fresh to stale.
- The question to neighbours is a new kind of message. Hosts of 0.3.0 skip an unknown kind, but take `AskTime` from a host for rubbish.

**What it costs.** After a jump, one question to each neighbour and one for the signed head, repeated until they are answered.
Setpoints are marked stale up to 10 s later than before.

**A wrong choice.** At first a host in doubt answered too, so that a step of all hosts cost nothing. But every node then sees what it sees when all
have slept and both servers resume behind ([N920](../bugs/N920-sleepers-vouch-for-each-other.md)). Holding is the safer mistake, so such a step costs the interval.

**Seen.** On real processes, with brokers and without, a host whose clock was stepped between its bid and the record acted on it in six
runs of six. 150 new simulator seeds pass, with the excuse for a step taken out of the judge.
