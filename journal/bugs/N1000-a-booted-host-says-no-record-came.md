# N1000: a host that has booted says that no record came, although it followed one

Status: fixed

**Found by** the outside check, on real processes.

**How it showed.** With a period of 32 s and a deadline of 30, a host booted after a record. At the next gate it logged `no record`, and wrote that
interval with an empty hash. The setpoints and their stale mark were right.

**Cause.** After a boot it asks for a hold 2 s after the deadline, and drops that only while its setpoints are fresh. With the default timetable they still are.

**Tried.** The hold was dropped whenever the setpoints had been fresh. That mended this, but a wiped host's devices then got no stale rows for that interval,
which `test_nor_do_a_wiped_hosts_when_the_deadline_is_close_to_the_next_gate` requires. It was not kept.

**Fix.** A hold keeps the hash of the interval's record, and then logs nothing.

**Test.** `tests/protocol/device/test_boot_after_a_record.py`.
