# K9: a slow clock lost a control while the ledger lacked its newest records

Status: partly fixed

**Found by** a review of the project's own documents.

**How it showed.** An order was dated before a change in records that came back later. No record listed it, and the console raised `control_failed`.

**Cause.** An order is dated after all that its console knows of. With an empty disk it knew of none.

**Fix.** Before its first post a console asks the auditor, which has the last 100 orders. A pending order also survives a lost disk there, so a restarted console has no loss to remember.

**What is left.** With the auditor away too, nobody in reach knows the newest date. To refuse the order would bar controls in every outage that follows a restart. It stays pending, and then raises the alarm.
A counter would not help, since that console would not know the newest count either. Nor can the order be dated anew once the records are back: it may truly be the older, and would then undo a later one.

**Test.** `test_a_slow_clock_and_an_empty_ledger_put_no_order_before_a_recorded_one`, and its xfail with the auditor away.
