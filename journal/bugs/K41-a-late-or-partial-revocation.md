# K41: a revocation can be late or partial

Status: partly fixed

**How it showed.** A reading of the manual and the journal. A revoked token got into each broker once after each start. An operator can keep a directory from hosts. A token of a certificate that a restored authority forgot is never ended.

**Cause.** The guard told its server only of the revoked tokens that had connected there, and a server that restarts forgets what it was told.

**Fix.** `hushgrid broker` starts the server on a copy of its config, `revoked-tokens.conf`, that lists the kept revocations. The guard passes on each new one at once. One update holds 2,000, so servers' tokens come first, and then the newest. Any beyond those is caught as before. It costs each server one update of its account for each revocation.

**A second round.** An independent test saw the enrolment service give parts of the directory to a revoked coordinator, through a broker that had lost its list.

- The service no longer listens to a revoked coordinator, or sends it the index.
- It offers the guards its pages, as coordinators do. So a broker catches up while none runs, and an operator can't keep a revocation from the guards.
- A token states its certificate's date, and the pages carry the directory's dates. The guard closes a token that either a serial number or a date revokes, which covers forgotten ones. Guards of 0.3.0 ignore both additions.

**Open.** A forgotten token gets in once after each start of a broker, since NATS refuses only by user. One that 0.3.0 issued has no date. An operator can still keep a directory from hosts: they hear only through its machines, and directories that expire would stop a market whose authority is kept offline.

**Test.** `test_a_revoked_token_does_not_get_into_a_restarted_broker_even_once`, the two of the enrolment service beside it, and `test_the_token_of_a_forgotten_certificate_is_revoked_with_its_node`.
