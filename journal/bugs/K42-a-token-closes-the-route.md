# K42: a server's token closed the route between two brokers

Status: partly fixed

**Found by** an independent test of [H4](H4-closing-the-route.md).

**How it showed.** A beacon with a malformed reply subject closed the route.

**Cause.** The other server misreads such a line unless it names a queue group, and hosts can't read beacons in groups.

**Fix.** One group on the line is enough, whoever else reads it. So each guard reads all beacons in a group of its own, and logs the sender of any that has a reply subject. It costs a guard one message for each beacon and probe. It does not cut the token off, since the honest server shares it.

**What failed.** That was meant to keep the route open, and does against one message. Bursts of 100 still closed it in 4 of 4 runs, and it was back in about 0.1 s. The log shows why: if such a line comes in two reads, nats-server 2.15.1 drops a byte of it. No right or setting that we know of refuses a reply subject, so the rest needs a mended server.

**Also open.** A host's token of 2374d0c may name its own groups, and so make a line too long. NATS can't take a right from a token, only end it, and ending those would shut out every home that has yet to renew. They expire with their certificates. By reading, a server's token may do the same on its own inbox, which was not run. A home's burst meets the same split: [N980](N980-a-homes-burst-closes-the-route.md).

**Test.** `test_one_beacon_with_a_reply_subject_leaves_the_route_open_and_its_sender_is_named`. `test_nor_can_whoever_runs_a_cell_close_the_route` and `test_nor_can_a_home_close_the_route_with_such_a_token` are expected to fail.
