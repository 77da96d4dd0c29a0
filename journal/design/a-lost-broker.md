# A lost broker

## The problem

An interval in which a broker died or froze took 34 s, though its homes were at the other within 12 s. Some homes crash in every pass. Their cell
can't tell them from homes that are still moving, and gave each the 30 s that a cut-off broker needs. Nearly all of the interval was that one wait.

A concentrator can't tell a dead broker from one that only it is cut off from. The second kind still answers its homes' pings, so they need up to 25 s to leave it.
A cut may cost time and never a right answer, so a shorter timer alone is not safe.

    python -m benchmarks.field --swarm --homes 5000 --intervals 8 --period-s 20 --idle-s 0 --seed 7 --kill frozen-broker

## What was built

**The homes are the witnesses.** A host that has changed brokers tells whoever runs its cell where it is, and how long ago the last broker showed life
(`transport/whereabouts.py`). One that has said nothing is at its first broker. A broker that returns no probe is written off early if:

- seven of its hosts have come over for each that has not;
- 12.5 s have passed since any of them last heard it. That is 7 s to give it up, 2.5 s to wait for a turn, and 3 s to log in;
- and none has come for 1.5 s, in case the other broker is behind with their logins.

Otherwise the wait is still 30 s. A host that leaves a broker which answers pings gives that moment as its last sign of life, so a cut needs no rule of its own.
The word also dates the failure for a standby that got the cell afterwards. It follows a knock, which an older server ignores. An older home says nothing,
and so counts as left behind.

**A beacon comes every 2.5 s near a gate.** A home pings a second after one is due, so it leaves a frozen broker in 7 s, and not 9.5.

| | what it gains by itself | what it costs |
|---|---|---|
| the homes' word | 15 s, by the constants | one packet from a home that has moved |
| the quicker beacon | 2.5 s, likewise | eight more messages to a home in five minutes, of which one is in the clearing |

Earlier changes had each gained a few seconds that the 30 s then hid: homes spread their dials over 2.5 s and not 5, a broker that is back is doubted only until
its next beacon and a dial, and a home that is back is asked at once.

## Figures

[The manual](../../docs/performance.md#failures-of-servers) has them. In the command above the broker froze 0.9 s after the gate. The last crashed home was
given up at 13.6 s, a second pass ended at 16.0 s, and the last home had acted at 18.3 s.

At 50,000 homes and three sites, three runs at first took 18.6, 20.2 and 20.8 s, against a target of 20 s. The slowest cell gave up its last crashed home
14.3 to 15.0 s after the fault, and not 12.5. Seven eighths of its bids had come 6.9 s after a kill, and 10.9 and 11.9 s after a freeze. From there to the last act took 2.5 to 4.4 s.

**The other broker's logins are what is late.** We traced 10,000 homes on two brokers, and froze one. Its 5,000 homes had all left it within 7 s. The survivor, with its two threads,
took their logins until 13.5 s, and once stalled all its connections for 3 s. The wait ends 1.5 s after the last. These are single runs, on busy cores:

| the broker's threads (`GOMAXPROCS`) | the last login | written off | the interval | a broker's CPU for a home, from the gate |
|---|---|---|---|---|
| 2 | 13.5 s | 15.0 s | 19.1 s | 1.4 ms |
| 6 | 9.2 s | by 12.7 s | 16.4 s | 1.7 ms |

So a broker now has four threads. At 9dda3a46, three frozen brokers among 50,000 homes then cost 16.8 to 18.0 s. That commit has other changes too.

## Options that lost

| | why not |
|---|---|
| Writing off after 15 s any broker that the concentrator can't reach | It took 19 s at 10,000 homes, but leaves out the homes of a broker that is only cut off. It is kept as `benchmarks/alternatives/write_off_a_dead_broker_early.patch` |
| Homes leave a broker with no beacon as soon as a dead one | There is no beacon either while a concentrator or leader is replaced. Homes would leave the good broker for the dead one, and a slow concentrator would set off 2,500 logins |
| Counting the hosts that show life, with no word of theirs | The hosts of the good broker do that too when they are knocked at, and a standby sees only hellos |
| Concentrators pass their evidence on to each other | A broker that had no homes would have no witnesses, and would cost 30 s |
| Taking a refused connection, or a missing greeting, as proof | It would pass our own runs, where a lost site is a frozen process. A real one just drops packets |
| A shorter wait once a broker has reset its connections | A reset is not sent again, so a home that loses it needs the full time |
| A beacon each second | It would save 1.5 s more, and add three more messages a home to every clearing |
| A shorter wait for the answer to a ping, or for a turn to dial | A broker that is merely busy would lose all its homes, and their logins would make the other as busy |

## What is left

- A broker that seven eighths of its homes can't reach may still answer the rest. Those can then miss the interval, as they would if their own carrier had failed.
- If over an eighth of a broker's homes are down already, the wait is 30 s.
