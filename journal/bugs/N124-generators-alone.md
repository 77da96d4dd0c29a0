# N124: `hushgrid.clear` failed if every agent was a generator

Status: fixed

**How it showed.** An independent tester fuzzed that function, and got a bare `ValueError`. A deployment needs homes, so it can't meet this.

**Cause.** The leader took the longest wait of the cells that had homes, and there was none.

**Fix.** That wait is then zero.

**Test.** `generators_alone`, in `tests/testbed/test_clear.py`, which failed before.

**Cost.** None.

An independent tester saw its test fail without the fix, and tried nothing more.
