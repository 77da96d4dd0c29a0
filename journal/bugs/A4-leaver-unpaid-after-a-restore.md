# A4: after a restore, a leaver lost their credit (also E10)

Status: fixed

**Found by** two independent tests, of members' accounts and of pay.

**How it showed.** A member who was entered with `agent` earned 50.00 and moved out. After a restore the same sheet was refused,
and they got nothing.

**Cause.** Only the register knew whose the home was, and a sheet could name only an active home. An invited leaver was found only
by a certificate, which a restore can lose.

**Fix.** `recover` brings back the accounts. A sheet may name a retired home that nobody owns. An invitation is traced to its host
by the roll's revocations too. See [the design](../design/restoring.md).

**Test.** `test_changes_that_the_nodes_could_not_keep_are_asked_for_and_a_leaver_is_paid` and
`test_a_leaver_is_paid_though_the_certificate_of_its_box_is_lost` in `tests/authority/test_restored_register.py`.
