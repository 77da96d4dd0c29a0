# N366: a lost control took effect when an old backup was restored, however late

Status: fixed

**How it showed.** An independent tester suspected it from the code, and a test confirmed it. A backup held a pending order to take a generator out. The order was lost before its gate, and the market went on without it.
After a later loss that backup was restored, hosts supplied the newer records, and the next record took the generator out.

**Cause.** An order waits until a record lists it or a later one. Nothing showed that the chain had gone on without it.

**Fix.** Every record, a stale one too, lists the orders that wait at its gate. So a restore notes for each order that it adds the last interval that may list it: the second that the backup lacks, since the first one's gate may have closed already.
After that the order counts as lost. The note goes into later backups too.

**Test.** `tests/console/test_restored_posts.py`. `stays_lost` and `a_later_backup` failed before. The first guards against going too far: a pending order still moves with the ledger.

**Cost.** One more field in what is posted, which earlier releases ignore. An order that waited in a ledger which lacked its newest records is lost if that ledger is backed up and moved before it gets them. Consoles then raise `control_failed`.

An independent attack ran it on real processes. A lost order stayed lost after a restore, and raised `control_failed`. A pending one moved with the ledger across an outage of four intervals. The tests were seen to fail without the fix.

**A second round.** A store that is put back whole, as from a snapshot of its disk, involves no restore, so its pending orders still waited. In that attack a generator was taken out four intervals late, twice in two runs, and `status` exited 0.
Now the console notes the last interval as it takes an order, so every copy holds it. The ledger alone can't give that interval, since it may lack its newest records. Nor can the clock alone, since it may be slow.
So it is the later of two: the interval after the ledger's next, and the first whose gate is over 15 s ahead. That allows for a slow post, and for clocks that disagree.
`put_back_whole` failed before. Two more tests guard against going too far, one for the ledger and one for the clock.

It costs an order that is made while the ledger lacks records, if the console's clock is slow too. Consoles then raise `control_failed`.
A lost order can still come back within that bound: one interval late, at a period of five minutes. Nothing is noted for an order that an earlier release took, or in a test run whose gates have no period.

Another independent attack reran the snapshot on real processes. The generator stayed in, and `status` reported the order as lost. A pending order still took effect across an outage of four intervals.
By reading, a leader reads the orders anew for every record, also a stale one, so none expires unseen. `put_back_whole` was seen to fail without the fix. Nothing was found.
