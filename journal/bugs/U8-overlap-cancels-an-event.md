# U8: A refused event cancelled one that it overlapped

Status: fixed

**Found by** an independent test from OpenADR's specification.

**How it showed.** Six loose hours around a confirmed hour left that hour with no cap.

**Cause.** The two were joined before the programme was asked.

**Fix.** Each of the supplier's changes is tried by itself if they fail together. See [the design](../design/following-a-supplier.md).

**Test.** `test_a_change_that_is_refused_leaves_its_event_and_all_others_as_they_were`, in `tests/market/test_following.py`.
