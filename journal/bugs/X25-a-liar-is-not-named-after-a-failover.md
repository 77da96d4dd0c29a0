# X25: a liar is not named if the leader dies between the commit and the delivery

Status: fixed

**How it showed.** The simulator's rule was loosened for this case, which a review of eased tests listed. The liar is still left out, and is named in the next interval in which it lies.

**Cause.** A cell names its offenders as it delivers the record, and keeps them only in memory until then.

**Fix.** The liars are saved with the sealed totals, and a successor names them.

**Test.** `tests/protocol/lies/test_naming.py`.
