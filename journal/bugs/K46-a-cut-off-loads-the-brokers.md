# K46: a home that got itself cut off by many loaded their brokers

Status: partly fixed

**Found by** an independent test of [N11](N11-subscriptions.md).

**How it showed.** One frame that was too large made a home subscribe to each of its possible neighbours, at about 100 kB of a broker's memory.

**Cause.** A wildcard can't leave one sender out, and every cut-off asked the broker to stop delivering.

**Fix.** Only a flood does. After a bad frame the host skips that sender's messages itself, until they pass the limit on bytes.

**Open.** About 400 messages to each home still do it. The guard's limit keeps that to some 13 homes a second, and `status` now names the sender ([K43](K43-floods-that-are-not-stopped.md)).

**Test.** `test_nor_does_one_frame_that_is_too_large`, and `test_but_a_flood_after_it_is_stopped_at_the_broker`.
