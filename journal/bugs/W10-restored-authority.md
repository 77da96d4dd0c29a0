# W10: a restored authority's revocation did nothing, and its next change let a revoked host back in

Status: fixed

**How it showed.** The authority was restored from a backup that was one change old. It signed a second directory with the same version,
which nodes ignored. The version after that lacked an earlier revocation, and nodes took it.

**Cause.** The authority trusted its own files, and nodes looked only at a directory's version.

**Fix.** The authority asks the nodes before it signs, and nodes refuse a directory that undoes a revocation. `enroll DIR recover` catches up.
See [identity.md](../design/identity.md). The first script was run again on real processes: both commands after the restore were refused, and the revoked
host stayed out. The same cause had left [a hole in the auditor's keys](N4-auditor-key-issued-again.md).

**Test.** `tests/findings/test_w10_restored_authority.py`.

**Cost.** A restore needs `recover`. If no node answers, the authority still signs, with a warning, and it is the nodes that refuse.
