# N980: any home can still close the route between two brokers

Status: open

**Found by** the work on [K42](K42-a-token-closes-the-route.md), on real servers. The server and the tokens' rights are those of 0.3.0.

**How it showed.** Bursts of 1,000 messages with a malformed reply subject closed the route in 10 of 10 runs.

**Cause.** [H4](H4-closing-the-route.md)'s queue groups make such a line parse only if it comes in one read. Otherwise nats-server drops a byte of it.

**Tried.** Queue groups are the attempt, and K42 has their figures. A guard can't name this sender as it does a server, since it would have to read every message of the pair. No right or setting that we know of refuses a reply subject. The fix belongs in the server's parser.

**Test.** `test_nor_can_a_home_with_a_burst_of_reply_subjects` is expected to fail.
