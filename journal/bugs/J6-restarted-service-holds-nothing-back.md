# J6: a service that restarted passed on a change that had to wait (also N748)

Status: fixed

**Found by** an independent test of keys and the board's changes, on real processes.

**How it showed.** `replace-auditor-key` was run while the service was down. The service passed it on at its start, and no record
was written for nine intervals. A restore under a running service hid it in the same way.

**Cause.** A change was held only if the service had its lock at that instant.

**Fix.** The register notes that a service has run, and from then on every such change is held, as is a new pair of brokers. Any
command ends a hold once the auditor uses that version. With the service stopped, `hand-over` releases a new pair.

**Test.** `tests/authority/test_holds.py`.
