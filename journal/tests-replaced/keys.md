# Tests of revoked keys

| test | what it guarded | now |
|---|---|---|
| `test_the_token_of_a_forgotten_certificate_is_revoked_with_its_node`, an expected failure | A forgotten token ends with its node. It looked for the serial number in the directory | Tokens end by date, so it has a real broker refuse that token and keep its successor, for a host and a server |
| The four tests of the one-day rule | New members don't start on an old list | They are back, unchanged but for names |
