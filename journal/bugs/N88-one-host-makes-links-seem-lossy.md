# N88: one host could make its cell's links count as lossy for a day

Status: fixed

**How it showed.** In the simulator, with round trips of 600 ms and no loss, one host of eight kept its shares from three neighbours for one interval. When it later fell silent, the clearing took 8.1 s in place of 5.5 s.

**Cause.** [S26](S26-lossy-links.md)'s fix counts a reply as stalled if it is 0.4 s late. A host that waits for a neighbour replies only once it is hurried, and so a round trip late.

**Fix.** A reply must also be later than *t*, the time in which a third of the hosts replied, which includes a round trip.

**Test.** `tests/findings/test_s26_lossy_links.py`: `one_host_cant_make`.

**Cost.** Where *t* is over 0.4 s, fewer true stalls count. If a third of the hosts are much farther away than another third, their replies are late with no loss at all, and still count.
