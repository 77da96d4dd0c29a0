# N160: one flipped bit beside the ledger became a fresh, wrong price

Status: fixed

**How it showed.** Two independent testers found it, on real processes. One flipped bit in `ledger.db.grid` turned a posted price of 60 into 120, and "generator 120 out" into 121.
Records were fresh, and nothing was reported. On etcd, the next reading copied one member's damaged value to all three.

**Cause.** What is posted had no checksum. What could not be decoded was taken as empty, in silence. A change read one member, where a plain read wants two to agree.

**Fix.** It is stored as a mark, a CRC-32 and the msgpack map. A bare map is an earlier release's, and no flipped bit turns the mark into the start of a map.
Damaged posts count as none, and raise `posts_damaged`. That is noted in what is posted next, so a reading does not end the alarm. New prices or a control do.
On etcd a change reads as everything else does, and a copy that fails its checksum is passed over.

**Test.** `tests/console/test_damaged_posts.py`. Three of its four tests failed before. The other reads an earlier release's posts.

**Cost.** A new format, 21 bytes longer, which earlier releases read as empty. So upgrade all coordinators together, and post the prices again after going back.
An earlier release's posts have no checksum until the next post. A change on etcd may read twice. With one copy, damage loses the prices, and the config's stands in until they are posted again.

**A second round.** A file that was cut to nothing looked wiped, so nothing was reported. No post is empty, so an empty file now counts as damaged.
The developer found two more by reading. A leader took a file that it could not read for no posts, and cleared with the config's price. It now says that the ledger is unavailable, and names the file, as it would with etcd away.
And a flipped bit could date an acknowledgement in the future, which silenced that alarm for good. Those now have the checksum too, and damage makes the alarms loud again.
The tests are `cut_to_nothing`, `cannot_read` and `another_acknowledgement`, which failed before. The cost: no record is written until an unreadable file is mended or moved aside, and an earlier release's acknowledgements are dropped.
A file that is deleted is a wiped store, as [the docs](../../docs/grid.md#readings-prices-and-controls) describe it.

**An independent attack** flipped bits again on real processes, and upgraded with a price and a control waiting: from b2b75f1 on etcd, and from c96a34d on SQLite. It also posted from four clients, and made backups, with one etcd member paused. It found nothing.

Another ran the second round on real processes. An unreadable file stopped the records, was named by `status`, and cost no price once it was mended. A file cut to nothing raised the alarm until the next post. It found nothing.
