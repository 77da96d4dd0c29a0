# RP6: ledger members whose names had only IPv6 addresses never started

Status: fixed

**Found by** an independent test with inputs from public reports.

**How it showed.** Each waited for ever for the other two, with "Connection refused".

**Cause.** A member with a name binds `0.0.0.0`. Go takes that for both families, and Python for IPv4 alone.

**Fix.** The status port uses `tcp.listen`, as the other servers do.

**Test.** `tests/etcd/test_names.py`: `test_a_member_that_has_a_name_tells_its_status_in_both_families`.

**Cost.** None.
