# N280: a chunked request that held back only its end outlived its token

Status: fixed

**How it showed.** An independent tester found it, on real processes, in attacking [N230](N230-a-body-after-its-token.md). A client sent all of "generator 10 out" as one chunk, and its token was then revoked.
It sent the closing, empty chunk 10 s later, got 202, and the generator went out. If it held back the data too, it got 401.

**Cause.** The token was checked again only for parts of a body that held data.

**Fix.** It is checked for every part, the empty last one too.

**Test.** The second case in `tests/console/test_tokens.py`, which failed before. The tester's case now gets 401.

**Cost.** None.

An independent attack, on real processes, held back a trailer, a chunk's extension, the last byte, padding, and a body after `100 Continue`. Each got 401. The test fails without the fix.
