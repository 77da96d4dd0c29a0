# N72: one host's false receipt raises the alarm on every device

Status: open

**How it showed.** One home held back its open rounds, so that it had a row to hand in, and gave a false receipt for it. Every device disputed the totals, and the auditor logged that they may be forged.
The price was right, devices acted, and the record was not refused. Nothing named the home. With no receipt at all, every device says that it can't tell.

**Cause.** Only the auditor can check a receipt, and it sees only their sum. To check one host's it would have to see that host's rows.

**Done so far.** The auditor's error says that a host may be the cause, and lists those whose rows were in the correction. One that keeps doing it is in every list.

**Failed attempt.** The auditor left the terms out when receipts failed. The false alarm went, but so did every true one, and B15's tests failed.

**Left to try.** Once it has countersigned, the auditor could give the leader that pass's key and pads. Each cell could then check its hosts' receipts, and name the host. The first alarm would still be raised.

**Test.** `test_a_host_whose_false_receipt_alarms_the_fleet_is_named`, in `tests/findings/test_n71_forged_receipts.py`, is expected to fail.
