# N384: `recover` used only the last `--certificate` or `--directory`

Status: fixed

**How it showed.** An independent tester found it on real processes, in attacking [N281](N281-recover-ends-a-renewed-key.md). Given `--certificate` once for each of two nodes, `recover` kept asking for the first.
A test then showed worse: with `--directory` given twice, the first file was not read, and the revocations that only it had were lost.

**Cause.** Each option takes several files, and a second use of it replaced the first without a word.

**Fix.** They add up.

**Test.** `test_n384_*` in `tests/findings/test_n190_n194_what_a_restored_authority_forgot.py`, which failed before.

**Cost.** None.
