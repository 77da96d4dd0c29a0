# J2: A revoked token kept its streams

Status: fixed

**Found by** an independent test of keys and tokens.

**How it showed.** A viewer opened all 128 streams and read nothing. A minute after its revocation, an operator still got 429. An export held its one place likewise.

**Cause.** The token was checked only between sends, and a send waits for the reader. The auditor's log never checked again.

**Fix.** `LongResponse` watches the token beside the send, and cuts the answer off. All three use it.

**Test.** `tests/console/test_long_answers.py`.
