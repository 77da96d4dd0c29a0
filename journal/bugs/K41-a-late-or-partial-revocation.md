# K41: a revocation can be late or partial

Status: partly fixed

**How it showed.** A reading of the manual and the journal. A revoked token got into each broker once after each start. An operator can keep a directory from hosts. A token of a certificate that a restored authority forgot is never ended.

**Cause.** The guard told its server only of the revoked tokens that had connected there, and a server that restarts forgets what it was told.

**Fix.** `hushgrid broker` starts the server on a copy of its config, `revoked-tokens.conf`, that lists the kept revocations. The guard passes on each new one at once. One update holds 2,000, so servers' tokens come first, and then the newest. Any beyond those is caught as before. It costs each server one update of its account for each revocation.

**Open.** A broker that has lost its list lets any revoked token in until a coordinator reaches it. An independent test saw the enrolment service give parts of the directory to a revoked coordinator through one. The other two were not tried. Ending tokens by date needs a date in each page, and a token's own date can be behind a revocation's if the authority's clock was set back. Directories that expire would stop a market whose authority is kept offline.

**Test.** `test_a_revoked_token_does_not_get_into_a_restarted_broker_even_once`, in which each thief got in once before. `test_the_token_of_a_forgotten_certificate_is_revoked_with_its_node` is expected to fail.
