# The number of access tokens

`test_an_access_token_ends_with_its_time_or_its_client` in `tests/console/test_access.py` asserted that a client's first token ends once it has 20.
That guarded the console's memory, and pinned [TD9](../bugs/TD9-a-ninth-access-token.md). No token is stored now. The same test asserts that the first still works,
and that one with another expiry, or from another console, does not.

**Second reading,** from the diff alone. The claim is true. The test is as strict on expiry and on a revoked client, and gains three refusals.
