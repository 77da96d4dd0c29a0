# Joining: from an invitation to a running home

> **Superseded in part** by [register-in-sqlite.md](register-in-sqlite.md). A join no longer rewrites the register.

Tried as a new user would, joining took eight files, two trips between the home and the board, a hand-written config and a directory copied to
every coordinator. A year later it took two more files. Now it takes `hushgrid join INVITATION`.

The hard part is that home and board can only meet at a broker, which is the operator's, and whoever can enrol homes can be a victim's neighbours.
The options below were weighed by argument, and only the chosen ones were built.

| question | chosen | not chosen |
|---|---|---|
| What proves an invitation? | It holds a private key, which signs the home's request. The broker sees only a token that opens two subjects | A password in the request: the operator could use it first. A certificate made in advance: the home's key would not be its own |
| When is a home enrolled? | When it joins | When it is invited. Unused invitations would count towards `min_share`, and make intervals stale |
| What marks it used? | Its number is the certificate's serial number. The write that enrols the home marks it, and `recover` relearns it | A list of used ones. It would be a second write, and a backup could forget it unnoticed |
| What if an answer is lost? | The home saves its key before it asks. The same key gets the same certificate | A second message to confirm, which can be lost too |
| Who can read the answer? | Only the home's new key, by HPKE | Whoever has the invitation. Someone who found it later could listen for the home's token |
| How does the leader hear? | The service sends the directory through a broker, once an interval and after the deadline | The auditor adopts it at once. The leader would learn of it by a refusal, and start the interval over |

**A wrong first design.** A renewal at first made a new serial number, as `enroll renew` does. That changes no directory, so nothing would notice that
a restored backup had forgotten it, and a later `revoke` would miss it. With homes renewing every day, every backup would be behind. So a renewal keeps
the number and moves the end. X.509 asks for unique numbers, but here a number only names what to revoke.

**A wrong guess.** Homes that join singly are each a cohort, spliced into the graph one by one, and we feared that drawing it would be slow.
It takes 0.15 to 0.26 s for 2,500 homes, and 0.17 to 0.23 s if they were enrolled at once.

## Measured

| homes enrolled before | one joins | 500 join at once | 10,000 invitations are issued |
|---|---|---|---|
| 50,000 | 1.1 s | 4.6 s | 4.8 s |
| 400,000 | 6.7 s | 9.7 s | 6.6 s |

That is one run each at fda0c9a (not in the repository), on 6 cores of a busy machine, until the home has its credentials ([raw runs](../../benchmarks/results/joining.jsonl),
from `python -m benchmarks.field.joining`). The earlier homes were not running. The service reads and writes the whole register for each batch, so a batch
costs little more than one home. An invitation has about 1,800 characters, since it carries the broker's token and certificate.

## Limits

- The authority's key is now on a running machine. The service parses requests from anyone who has an invitation, and from the operator.
- An invitation is not tied to a person. A thief who is first becomes that home, until the owner's error, "has been used", reaches the board.
- An invitation vouches for its own cooperative. One from a stranger's cooperative looks just as good, so it matters who handed it over.
- In a fleet of one cell, a newcomer's neighbours follow from its number and the graph's seed. So a member with an unused invitation can wait for a number
  that is beside a victim. It needs all of the victim's in-neighbours to gain by that. We have not measured it.
- The operator can keep anyone from joining or renewing, as it can keep anyone from the market.
- A home whose certificate has expired can't reach a broker, and needs `enroll renew` by hand.

## In a running market

With 50,000 homes at three sites on one machine, 500 joined and 100 left after each record. Those four intervals took 6.5 to 7.8 s, and the one before any change took 6.8 s.
The new directory was taken up before the next gate, 30 s on, so the waterfall has no step for it: the look took 0.8 to 1.4 s, the cells 3.4 to 6.0 s, and delivery 0.9 to 1.9 s.
The target of 6 s is missed by the usual clearing, and we changed nothing for joining.
