# N192: a replica of the auditor with a mistyped `[log]` served from a log of its own

Status: fixed

**How it showed.** An independent tester found it on real processes. One replica of three had `prefix = "/hushgrid"`, with no last slash. When a healthy replica paused, the leader got answers from two logs, and the interval was stale. The next fresh intervals were missing from the members' log.

**Cause.** The directory listed the ledger's place, but not the log's. An empty prefix passed for a new log.

**Fix.** The directory lists the log's `endpoints` and `prefix`, if it is in etcd. A replica whose config differs ends with exit code 2, and says which key to correct. `chain --auditor-etcd` signs another place. A deployment from before format 7 is told to run that after every command, and is not checked until it has.

**Test.** `tests/authority/test_place_of_the_auditors_log.py`, which failed before.

**Cost.** The directory's format is 7. A change of the log's endpoints now needs the authority. They are compared as text, like the ledger's.

**An independent attack** upgraded three running replicas from b2b75f1, signed their log's place, mistyped one prefix, and then moved the log. The mistyped replica ended with code 2, and every interval was fresh.
