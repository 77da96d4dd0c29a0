# OP1: a member's new box was confirmed too early

Status: fixed

**Found by** an independent test of the board's tools.

**How it showed.** The board's machine was lost in the interval in which a new box joined. The box deleted its invitation, and its home was left out for good.

**Cause.** Any record counted as a confirmation. A new box has a number that the servers already list, so it is sent records at once.

**Fix.** A join is pending until a fresh record counts a bid that this box made. The auditor counts none whose key it does not know. A directory's version is no evidence, since `recover` may use the forgotten version's number again.

**Test.** `tests/authority/test_pending_join.py`: `test_a_new_box_that_the_board_has_forgotten_takes_no_record_for_a_confirmation`.

**Cost.** A box that never bids stays pending, and asks the service twice a day at most.

On a starved machine, a test of this showed that a box which had been pending for long kept its invitation until its next doubled wait was over. It now looks for its confirmation in every period.
