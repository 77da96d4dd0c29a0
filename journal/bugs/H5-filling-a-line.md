# H5: one home fills a generator's line, and an aggregator can't shut it out

Status: fixed

**How it showed.** 75 Mbit/s from one home kept a generator on a 50 Mbit/s line out of every interval. An aggregator that cut a home off went over its 2,048 subscriptions, and lost its broker.

**Cause.** The [limit on bytes](../design/floods.md#filling-a-thin-line) had already ended the first for the tree. Five holes were left.
- An aggregator kept its broker only by going back to the wildcard, so the flood went on.
- A home among over 1,024 hosts that had cut one off could not hear a new backup neighbour.
- With gossip, the limit on a single home was 64 MB a pass: ten seconds of that line.
- Nothing but a guard limited the bytes to a coordinator or a concentrator, and that allows a home 160 Mbit/s.
- A flood could be sent in another's name: see [H4](H4-closing-the-route.md).

**Fix.** A host subscribes by name to the hosts that may become its neighbours, which the graph gives: under a hundred for a home. A token's subscriptions grow with its agents.
The limit for gossip goes by the fanout and the sender's agents, which is 11 MB from a home at the usual fanout. Whoever runs a cell now counts bytes too.

**Test.** `tests/transport/test_shutting_out.py`, and the limit in `tests/transport/test_byte_limit.py`. The three on real brokers and the one for gossip failed before.

**What is left.** A flood within the limit is not named. On a line of 10 Mbit/s, with gossip, it takes nine seconds.

**Cost.** An aggregator's connection may hold 8,192 subscriptions at a broker, once its token is renewed.

**Afterwards.** An independent attack tried an earlier release's tokens, which still serve, and the price of many subscriptions: see [N11](N11-subscriptions.md).
