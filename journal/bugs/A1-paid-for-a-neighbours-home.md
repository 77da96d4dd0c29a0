# A1: a member was paid for a neighbour's home

Status: fixed

**Found by** an independent test of members' accounts, on real processes.

**How it showed.** X and Y shared a host. X delivered and moved out, and Y got a new box. Y's credit went from 0.00 to 50.00.

**Cause.** Every used invitation was taken to give its account the first agent of its host, even one that only replaced a box.

**Fix.** Each cell's notes say which invitation enrolled a host, and which agent that gave. For a host from 0.3.0, an invitation
counts if it is the host's first certificate, or if the host never had another agent.

**Test.** `test_a_new_box_on_a_shared_host_gives_a_member_no_neighbours_home` in `tests/authority/test_accounts.py`, and
`tests/authority/test_earlier_accounts.py` on files of ead538d1.
