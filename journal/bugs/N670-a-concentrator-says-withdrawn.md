# N670: one concentrator could stop the market by saying that records were withdrawn

Status: fixed

**How it showed.** An independent tester found it in the simulator and then on real processes, while attacking [N552](N552-withdrawn-is-not-empty.md), whose fix caused it. No key had ended, and nothing was lost.
The auditor was away for one record, and came back with its whole log. The leader restarted, and an altered concentrator said that its hosts had withdrawn records. No record was written again.
In the simulator it did the same to a new market. It could also hide true withdrawals, and confirmed records were then written over.

**Cause.** Hosts did not sign how far they had come, and the leader believed any count that a concentrator gave.

**Fix.** Hosts sign that number. Where there are concentrators, the leader counts by the sample's signatures alone.

**Test.** `test_n670_*` in `tests/findings/test_n670_n672_one_member_and_withdrawn_records.py`. All three failed before. The case on real processes now passes.

**Cost.** One number more for each sampled host, in protocol 9.
