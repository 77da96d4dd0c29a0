# T5: a flood at one cell made every emulated home miss two gates

Status: fixed

**How it showed.** On a very busy machine, `test_a_home_that_floods_on_200_connections_is_cut_off_and_named_with_no_restart` had two intervals with `too_few_homes`. In the second, minutes after the flood, all four cells gave up within a second.

**Cause.** The homes' journals hold no bids for those two intervals. With a period of 6 s a home must read its bids within 5 s of the gate, and both gates had closed during the flood. So the homes rightly refused, however much later they were asked.
All 60 share one event loop, and a single turn of it took up to 5.2 s. A connection's turn should end after 10 ms, but the broker's client looked at the clock only after each read, of up to 256 kB. That is about 3,000 small messages, for each of the 14 homes that were flooded.
A real home has a loop of its own, and would have lost a fourteenth of that.

**Fix.** The client looks at the clock after each message, as a direct link does. And what is still on its way from a host that has been cut off is no longer counted.

**Forced** by stopping the emulator for 30 ms in every 40. Before, 11 homes missed the gate and three passes failed, which showed [N84](N84-most-of-a-cell-lost.md). With short turns alone every interval was fresh, but four homes of another cell were left out of one.
With both changes, three runs of three had nobody left out, and the flooded interval took 3.7 to 7.6 s. The homes still share one loop, so a machine that is slower still can fail this test.

**Test.** `test_a_backlog_of_small_messages_is_delivered_in_order_and_in_short_turns`, in `tests/transport/test_broker_links.py`.

**Cost.** One reading of the clock for each message. The count of `too_many_bytes` stops when a host of the same cell is cut off.
