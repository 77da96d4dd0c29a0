# N191: `enroll list` finished an interrupted change without its keys

Status: fixed

**How it showed.** An independent tester found it on real processes. The authority's disk filled during `replace-auditor-key`. As the error advised, the tester ran `list`, which signed out the directory and left the old `auditor.key`. Every interval was then `auditor_refused`. After `renew --new-key`, the new private key was lost.

**Cause.** The file `authority/unfinished` was empty. What else the change had to write was only in memory.

**Fix.** That file now holds it: the nodes concerned, their certificates and new keys, the brokers, and the command's steps. It is written before the register, with the old register's digest, which shows whether the change was made. The next command writes everything out in order, and prints the steps. If the change was not made, it says so. The enrolment service finishes a change at its next request, but prints no steps.

**Test.** `tests/findings/test_n191_a_change_that_was_cut_short.py`, which also cuts the second command short. It failed before.

**Cost.** Until a change is finished, its private keys are in that file, which only its owner can read. It takes about 400 bytes for each new node.

**An independent attack** killed five kinds of command at each rename, 46 times in all, and then ran `list`. Each change was finished with matching keys, or was not made. It also filled a real disk again.
