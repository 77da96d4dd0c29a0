# CO10: an etcd member whose disk hangs keeps the other two from going on after one restarts

Status: open

**Found by** an independent test of the core, as a lead from reading the code. On real processes, with one member's file system frozen and another restarted, no record came in 90 s.

**Cause.** The hung member still gives its status, though it can neither commit nor stop its etcd.

**What was tried.** A member synced its folder every 2 s, and gave no status once that had hung for 10 s. The story then had a fresh record after 20 s.
That fix is not in the product. It rested on two members going on by themselves, and they now [wait for the third, or for a person](../design/two-members-wait.md).
Whether an override works while the hung member still answers has not been tried.

**Test.** None.
