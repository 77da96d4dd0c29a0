# N997: a token was never renewed if its end was answered with 200

Status: fixed

**How it showed.** An independent test of the connectors, by reading. A test with such a server then followed no further event.

**Cause.** Only an error status made the VEN sign in again, and some gateways answer with a page for signing in.

**Fix.** So does an answer that is not a list.

**Test.** `test_a_token_is_renewed_however_its_end_is_answered[200]`.
