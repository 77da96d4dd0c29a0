# KN34: the homes of starved brokers all left them and logged in again

Status: fixed

**Found by** a benchmark with all servers on one core: see [overload](../design/overload.md#the-brokers-have-a-loop-of-their-own).

**Cause.** A node closed its connection when a ping had no answer for 3 s. A login costs a broker far more than a ping, so the overload fed itself.

**Fix.** The node sets that connection aside, dials the other broker as before, and takes the old one up again if it speaks first. So it leaves only for a broker that is quicker.
A longer wait for a ping would have slowed the way from every frozen broker, and the cells count on that time.

We ran 2,000 homes on the product's code, with both brokers stopped for 7.3 s of each 7.5 s, for a minute. These are single runs on four shared cores.
Each had a fresh record with every home, 12 to 20 s after the fault. So a fleet of that size shows the logins, but not the minutes with no record.

| | connections kept, of 2,029 |
|---|---|
| 0.4.0 | 133 |
| the old connection is taken up as if it were a new one | 282 and 291 |
| and it needs no new subscriptions, and no word to each peer | 337 |
| and late beacons are forgiven if the broker has outrun a login at the other | 1,990 |

Without the last step the homes left for want of a beacon. Forgiving every slow broker kept 2,027, but a slow broker that is also cut off could then keep its homes for ever.

The transport's half of LI3 had the same cause. A concentrator also took a rush of logins for a cut, since no probe came back for 9 s, and then called its route unsound for 30 s.
Any word of a broker now shows that it is not cut off. Our first try counted only probes that came back late. That failed on real processes, since a concentrator that waits to log in sends none.
With 7,500 homes, the record of that story came 19 s after the fault, and 38 s after it in 0.4.0.
Once cells also waited for every host in doubt, it came after 31 s, on a busy machine, but with all the homes that had returned. That still misses the target of 30 s.

**What it costs.** Nothing for a frozen broker. The load generator's homes have their own client, and still leave at once.

**Test.** `tests/transport/test_slow_brokers.py`.
