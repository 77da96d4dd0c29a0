# K21: a host that lost its disk got no setpoints, if its cell's process had restarted too

Status: partly fixed

**Found by** reading the manual. It is what was left of N14 and W16.

**Cause.** The cell kept the host's encrypted copy only in memory.

**Fix.** A coordinator or a concentrator saves the copies within 5 s, on a thread of its own, and reads them at its start. That is one
write an interval, of 512 bytes a home.

**Left.** The copy is on one machine. If the cell moves to another while the host is down, a home still gets no setpoints until the next gate.

**Test.** `tests/services/test_saved_copies.py`.
