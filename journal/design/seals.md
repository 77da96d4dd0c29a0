# Seals, and an auditor with no leader

> **Superseded in part** by [one-exact-set.md](one-exact-set.md) and [prepared-pass.md](prepared-pass.md). Benches, the allowance of sets and the certificate are gone.

## The problem

Outside testers read 738 of 3,000 homes exactly, with our unaltered operator and a few delayed messages. Every home has a last message. Hold it
back, let the pass recover without that home, and the late message gives the total with it. Timeouts only narrow that. So each input now carries a seal
that only the board's auditor can take off, and only from a sum. [The attacks on that](seals-under-attack.md), [the search](price-search.md) and
[the keys](identity.md) have their own pages. This one is about keeping intervals fresh when a set of homes can be opened only once.

## Certify first, open last

A wrong seal would pass the old certificate, so one canary is sealed. If opening it fixed the interval's set, then one home with a wrong key would
make every interval of a small fleet stale: the set without that home needs a bench, and under 5,000 homes there is none. That column holds no bid, so the auditor
opens it for any set, and agent by agent if asked. Every check that can drop a pass now comes before the first real opening: the certificate, a silent
generator, gossip that has not mixed, and a leader that reaches too few hosts. The last used to come after the verdict, where a better leader would have been
bound to the poor one's set.

The simulator added one more: a leader that had been deposed, and did not know, cleared with the one host that the true leader had not taken from it. It could not commit, but its opening bound its successor
to that set. A leader now opens only if the ledger's store has just confirmed its lead.

We sealed one of the two canaries, and added none. A column costs 29 ms at 400,000 homes, and the inspection tells a wrong key from a spoiled sum without a third.

## What can still fail afterwards

| failure | options | chosen |
|---|---|---|
| the leader | pass again (stale under any churn); the auditor keeps the totals (it could then read them all); the ledger's store keeps them | the store, with a checksum. A test kills, pauses or cuts the power of the leader at each step, with 10% churn, and every interval is fresh |
| a generator | commit without its setpoint; open its own seals and subtract it (a second set in one pass); wait | `Propose` is answered from the journal, so a restarted host can answer. Wait 15 s, and only if no set is left |
| gossip can't tell a total's sign | a tree pass (needs a set); read every device | on the last set, read every device. We first kept 48 bits of mixing, and in four hard markets most devices then could not tell their own price, since the tree had been answering for them. At 58 bits they can |

In 600 simulator seeds with every kind of fault (3,000 intervals), 12 were stale for want of a set.

Small fleets now sum the whole grid, which made a pass on two cores about as long as one test's period of 0.6 s. That showed an old weakness. After an outage the leader tried each overdue interval in
the last moments before its deadline, and never caught up: 40 stale of 40 in the simulator. After a missed deadline it now skips intervals that are more than half gone, and the last 24 of those 40 are fresh.

## A lost log

An auditor that forgets what it opened would open a second set. Its clock covers a wiped disk, since it serves only gates that closed after its log began. It does not cover a
backup put back, or a run with no period. We weighed an identifier for each log (misses the backup) and one for each life of the process (any restart costs the interval).
The auditor now draws a token for each interval. Seals depend on it, and a host accepts one an interval, across restarts. The token also does not exist before the gate, by the
auditor's clock, so passes can't be run ahead. It costs a round trip and a synced write before the first pass.

The simulator then found a case that we had not thought of: one host had missed the first token, so after the rollback it was summed alone, and the interval was recorded as
a shortage. The two sets share no home, so nothing leaked. The leader now refuses the interval when most agents hold another token.

What is left: a backup from the middle of the same interval, put back within its deadline, keeps the token and forgets later sets.

## Replicas

The log is small and a request is one read and at most one write, so replicas need no leader: each appends by compare-and-swap, and takes the request again if it lost.
There is no election to wait for. The coordinator asks one replica, and after 0.15 s all of them.

## Benches that repeat

A 400,000-home benchmark broke promise 5: one healthy home had been benched three intervals running. That was plain chance, at about one run in 200, and at 50,000 homes, where benches
are a larger share, it would be far commoner. The auditor now spares benched homes until a tenth of the fleet has had its turn. Sparing everyone who was left out would have let the operator choose the pool.
Even so it could fill a thin set with spared homes, so there nobody is spared.

## Whose clock closes the gate

Hosts already corrected their clocks by the leader's, so that a wrong one would not expire every setpoint. But an operator that sets a home's clock can have two intervals' bids frozen a
second apart, and compare the totals. It took three tries.

| gates go by | how it lost |
|---|---|
| the wall clock, once it has agreed with the market's. Until then, the announcement | a reviewer lied about the time from the host's start, and so chose the moment after all |
| the same, but an unconfirmed clock closes the gate that is due next | an outside attacker also held the records back. It had six intervals' sets opened on time, ran all six passes later within a second, and read 5 of 5 homes exactly. It could also have seven future gates frozen at once |
| the wall clock as it stood at the start, carried on by the monotonic clock. The operator's word can confirm a later step of the wall clock, and nothing more. A host joins only from a gate to its deadline | stands. The price is that a host whose clock is wrong sits out, and is named |

## What else the outside attack found

- A fresh record with no countersignature and an unknown pass erased held setpoints, because we checked the signature only for a pass that the host had joined.
- A ladder that repeated one price got 100 openings logged as one. No home would have summed it, but it broke rule 2.
- A restarted home bid a known 0 kW until its first reading, and so could pad a set. It now sits out.
- A host that rolled back a revoked record forgot its tokens. The journal now checks them.

A second outside attack, on those mends, read homes in five more ways:

- It kept the host's one worker busy with 1,400 copies of `Propose`, so that two gates' bids were read a tenth of a second apart. The clock had closed the gate on time, but the *reading* is a job. A job now reads no bids later than 30 s after their gate.
- It made hosts skip a gate with a record from the future, which a key revocation then rolled back. The same limit closes that.
- The auditor countersigned a price of NaN, which left-out homes took into their memory of prices, and then bid nothing flexible. It now checks that the price lies between the two that it opened.
- An idle inverter's zero counted as a first reading. The meter must now be heard.
- It taught one home, and not the others, that 5,000 was a usual price. **That is still open.** Making every home learn from every record does not close it, since records can be held back until
  after a gate, and a battery's charge can be steered the same way. Next we would have the auditor warn of it, and have homes plan on one forecast that the announcement names.
