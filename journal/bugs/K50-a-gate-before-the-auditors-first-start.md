# K50. A gate that closed before the auditor first started was stale

Status: fixed

- **Found by** a tour of the pages, on a new deployment.
- **How it showed.** Interval 0 was stale, as `auditor_refused`.
- **Cause.** A log that began after a gate may replace one that had opened totals in that interval.
- **Fix.** A host takes one token an interval. So if a set needs most homes, only one log's token can gather one, and a market that has never had a price is served. An earlier attempt lacked that condition, and `test_a_wiped_log_serves_only_later_gates` rightly failed. A mark left by `init` would come back with each copy of the folder.
- **Test.** `tests/protocol/simulated/test_first_start.py`.
- **Left.** With a `min_share` of a half or less, that interval is still stale. The default is three quarters.
