# KN4: nodes accepted a directory that lacked an earlier change

Status: fixed

**Found by** a review of the tests that had been eased.

**How it showed.** A copy of the authority, made before any node had answered it, signed 70 versions. A coordinator adopted the last, and lost a confirmed rule.

**Cause.** An index listed only 64 ancestors. A limit of 32 unconfirmed versions kept forks within those, but could not apply to a register that had never heard from a node, or no offline board could work.

**Fix.** An index lists 64 ancestors, and as many more as the register has unconfirmed versions. A copy can have forked only within those. The limit of 32 is needless, and is deleted. The other option was to apply that limit to every register, with a switch for offline boards, whose copies would still have had the bug.

**Test.** `tests/authority/test_restored_register.py`: `test_nodes_tell_an_old_copys_versions_from_their_own_however_many_it_signs`. Its case `early copy` was an expected failure, and the test now signs all 70 versions in every case.

**Cost.** The index of a board that never reaches a node grows by eight bytes a command.
