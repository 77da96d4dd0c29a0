# N142: a standby that missed one directory never got it, and could not take over

Status: fixed

**How it showed.** An independent tester, on real processes. Homes joined while a standby was down. Later the leader lost its path to the auditor, and every interval was `no_auditor`. The standby knew of no host, so it never offered to lead.

**Cause.** The enrolment service stopped sending a directory once the auditor had it. That shows only that the leader once got it. The auditor answered only a leader's directory with its own.

**Fix.** The service sends the directory in every interval. The auditor sends its own to each coordinator that connects, which also works while the service is stopped.

**Test.** The first two in `tests/authority/test_lost_directories.py`. Both failed before. In the tester's case the standby now takes over, and no interval is lost.

**Cost.** While the service runs, the whole directory goes through a broker to each coordinator in every interval, where it did so only in those with a change. It also goes once over each new link with the auditor.

**Afterwards.** An independent attack read the code for a directory that goes back, or comes too soon. It found none.
