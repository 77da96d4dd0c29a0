# N11: one small message to each home swamps the brokers with subscriptions

Status: partly fixed

**How it showed.** Since [H4](H4-closing-the-route.md) and [H5](H5-filling-a-line.md), one message with a reply subject made a home subscribe to each of its 80 possible neighbours.
100,000 subscriptions cost a server 120 MB and 1.8 s of CPU. So for a pair's 15,000 homes that would be about 1.5 GB and 20 s, for fewer messages than a guard allows in one burst. The whole attack was not run.

**Fix.** At a host, such messages share one limit on bytes, and nothing is done until they pass it. That takes about 400 messages for each home, so a guard keeps it to some 13 homes a second.

**Test.** `test_a_few_small_messages_do_not_make_a_host_subscribe_to_each_neighbour`, in `tests/transport/test_route.py`. Both cases failed before.

**What is left.** Any cut-off has the same effect. A home can get itself cut off by all the homes of its own cell with one frame that is too large for each, and by the rest slowly.
Each of them names it in its log. `test_nor_does_one_frame_that_is_too_large` is expected to fail.

**Cost.** A host does not name a sender of a few such messages, which harm nothing.
