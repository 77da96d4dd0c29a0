# TD9: an OpenADR client's ninth access token ended its first

Status: fixed. Found by an independent test of the connectors.

**How it showed.** A token that was said to last an hour got 401 as soon as eight more had been fetched.

**Cause.** A console kept only eight for each client, to bound its memory.

**Fix.** An access token has its expiry and a MAC over that and its client, so none is stored.

**Test.** `test_an_access_token_ends_with_its_time_or_its_client` in `tests/console/test_access.py`.

**Cost.** None.
