# N165: `hushgrid token` made a private config readable by all

Status: fixed

**How it showed.** An independent tester gave it as a lead, and the test below showed it. A config of mode 0600 had 0644 after `hushgrid token`. It may hold the password of the meter's broker.

**Cause.** The config is replaced by a new file, which got the usual mode, and the caller as its owner.

**Fix.** The new file gets the old one's mode, owner and group before it takes its place. The owner matters: a node could not read a private config that root had rewritten.

**Test.** `tests/console/test_tokens.py`, which failed before.

**Cost.** None. A config that was opened by an earlier release stays open until you `chmod` it.

**An independent attack** read the change, and saw its test fail without it. It found nothing.
