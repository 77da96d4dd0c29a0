# N72: one host's false receipt raises the alarm on every device

Status: partly fixed

**How it showed.** One home held back its open rounds, so that it had a row to hand in, and gave a false receipt for it. Every device disputed the totals, and the auditor logged that they may be forged.
The price was right, devices acted, and the record was not refused. Nothing named the home. With no receipt at all, every device says that it can't tell.

**Cause.** Only the auditor can check a receipt, and it sees only their sum. To check one host's it would have to see that host's rows.

**Fix.** If receipts fail, the auditor sends the pass's key and each host's sum of pads with the countersigned record, when they can forge nothing more. Each cell checks its hosts' receipts against their rows, and names those that fail, or gave none, as `false_receipt`.
If every host's receipts pass, so does their sum. The auditor's error also lists the hosts whose rows were in the sum that failed.

A reply with no receipt now counts as none, so all other devices still confirm the price. A host that has given false receipts in two intervals is left out until another leader takes over, or its cell moves.
The first is forgiven, since a flipped bit must not cost a generator its place.

**Failed attempt.** The auditor left the terms out when receipts failed. The false alarm went, but so did every true one, and B15's tests failed.

**What is left.**
- The alarm is still raised, twice under each leader. Rows with false receipts, and false rows with true receipts, give the auditor the same message.
  The attempt below tells them apart. It would not end all false alarms: the tree's reader can sign a false ratio, and any host can say that its devices differ.
- A host that spoils the hidden canary of [N73](N73-a-false-choice-of-rows.md) is not named. It raises no alarm, but devices can't tell. A repair on that column, after the record, has not been tried.
- Nobody is named if the leader or that cell's concentrator is replaced between the pass and the record's delivery, or the auditor's first answer is lost.

**Test.** `tests/findings/test_n71_forged_receipts.py`: by tree and gossip, in cells and in a repair. Tests of the first two things that are left are expected to fail.

**Cost.** After a failure, the auditor's answer has about 45 bytes for each host in a tree's correction. A host that is left out for its receipts stays out after it is mended, until the lead changes.

An independent attack looked for an honest host that is named or left out for its receipts, in the runs that [N37](N37-auditor-allows-more-than-promised.md) describes, and found none.

**A second attempt.** The leader binds itself to a pass's totals, and then gets the key before anything is opened. [B15](B15-forged-totals.md) has the design, and why it is not in.
In the simulator, by tree, by gossip and in cells, a false receipt raised no alarm. Its host was named and left out of a fresh record, for one more pass. A spoiled hidden canary stayed unnamed.

**Is a fix left to try? Yes, two:** finish that attempt, and try the repair on the hidden canary.
