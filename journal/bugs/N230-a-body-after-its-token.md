# N230: a request that held back its body outlived its token

Status: fixed

**How it showed.** An independent tester found it, on real processes. A client sent the headers of "generator 10 out", and its token was then revoked. It sent the body 20 s later, got 202, and the generator went out.
D21 says that a revoked token stops within a second.

**Cause.** The token was checked only as the headers came, and a body may take any time.

**Fix.** It is checked again as each part of the body is read. The answer is then 401.

**Test.** `tests/console/test_tokens.py`, which failed before.

**Cost.** One more hash for each part of a body.

**An independent attack** got past the fix with a chunked body: [N280](N280-the-end-of-a-body.md).
