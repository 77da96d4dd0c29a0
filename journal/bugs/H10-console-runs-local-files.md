# H10: a console ran Python files from the current folder

Status: fixed

**How it showed.** A `uvicorn.py` in the folder from which an auditor or a coordinator was started ran as that node's user.

**Cause.** The node started its console with `python -m`, which puts the current folder first on the import path.

**Fix.** It adds `-P`. So does the testbed, for its brokers and ledger members.

**Test.** `tests/console/test_server.py`, which failed for both nodes before.

**Cost.** None.

An independent review of every place that starts Python found no other that imports from the current folder.
