# N1500: a command printed a traceback if its output was full or closed

Status: fixed

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** `enroll grid member >/dev/full` and `>&-` ended in a traceback. With stderr closed, notes went to stdout, among the invitations.

**Cause.** Only a reader that had left was provided for. Python gives a closed stream as `None`.

**Fix.** `cli/output.py` notes a failed write to stdout, for every command, which then says why and exits 2. A closed stream is discarded.

**Test.** `tests/cli/test_output.py`.
