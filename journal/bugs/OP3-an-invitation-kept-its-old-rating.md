# OP3: an unused invitation kept its old rating

Status: fixed

**Found by** an independent test of the board's tools.

**How it showed.** The sheet said 3x25, which is 18 kW. The home joined at 100 kW with the invitation that it had been sent, and 60 kW were cleared for it.

**Cause.** The rating was only in the invitation's grant.

**Fix.** The account keeps the newest rating, and the service uses it at the join. A table finds the account by its invitation, and `recover` makes that anew. Withdrawing the old invitation would have been simpler, but members have it in their mail.

**Test.** `tests/authority/test_restored_register.py`: `test_an_invitation_that_was_sent_gives_the_rating_of_the_newest_sheet`.

**Cost.** One more look-up for each join.
