# N768: a restored backup settled, and signed without end, while no node answered

Status: fixed

**Found by** a tester's reading of the code. A test then showed it.

**How it showed.** With no `recover` and the auditor away, `settle` paid by the backup's old kW. After 64 versions, nodes took a directory that lacked a change.

**Cause.** A register did not know that it came from a backup.

**Fix.** `enroll backup` marks its copy. Until a node has answered, or `recover` has run, `settle` refuses, and at most 32 versions are signed.

**What is left.** A plain copy of the folder has no mark, and nor has a backup of 0.3.0. Nothing tells those from the original.

**Test.** `test_a_backup_settles_nothing_until_a_node_has_shown_that_it_lacks_nothing` and `test_a_backup_signs_no_more_versions_by_itself_than_nodes_can_tell_from_their_own`.
