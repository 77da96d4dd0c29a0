# N164: an export went on after its token was revoked

Status: fixed

**How it showed.** An independent tester gave it as a lead, and the test below showed it. D21 says that a revoked token stops within a second. An export could go on for an hour.

**Cause.** The token was checked only as the request came. A stream checks it all along, and an export did not.

**Fix.** It is checked before each chunk is sent. The connection is then cut, so the download visibly fails.

**Test.** `tests/console/test_tokens.py`, which failed before.

**Cost.** None. What the kernel had already taken for sending still arrives.

**An independent attack** looked for other requests that outlive their token, and found one: [N230](N230-a-body-after-its-token.md).
