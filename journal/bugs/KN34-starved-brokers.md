# KN34: the homes of starved brokers all left them and logged in again

Status: fixed

**Found by** a benchmark with all servers on one core: see [overload](../design/overload.md#the-brokers-have-a-loop-of-their-own).

**Cause.** A node closed its connection when a ping had no answer for 3 s. A login costs a broker far more than a ping, so the overload fed itself.

**Fix.** The node sets that connection aside, dials the other broker as before, and takes the old one up again if it speaks first. So it leaves only for a broker that is quicker.
A longer wait for a ping would have slowed the way from every frozen broker, and the cells count on that time.

The transport's half of LI3 had the same cause. A concentrator also took a rush of logins for a cut, since no probe came back for 9 s, and then called its route unsound for 30 s.
Any word of a broker now shows that it is not cut off. Our first try counted only probes that came back late. That failed on real processes, since a concentrator that waits to log in sends none.

**What it costs.** Nothing for a frozen broker. The load generator's homes have their own client, and still leave at once.

**Test.** `tests/transport/test_slow_brokers.py`.
