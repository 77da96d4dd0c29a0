# K50: a gate that closed before the auditor first started is stale

Status: open

**Found by** a tour of the pages, on a new deployment.

**Cause.** A log that began after a gate may replace one that had opened totals in that interval, so the auditor refuses it.

**Failed attempt.** The rule was waived for a chain that has never had a price. But a log that is wiped in the first clearing looks the
same, and `test_a_wiped_log_serves_only_later_gates` failed. A mark left by `init` would come back with every new copy of the auditor's
folder. One stale interval, before any device has a setpoint, is not worth a weaker defence of privacy.

**Test.** `test_an_auditor_that_first_starts_after_a_gate_costs_that_interval_nothing` is expected to fail.
