# N161: a console that woke from a pause made abandoned posts, over newer ones

Status: fixed

**How it showed.** An independent tester found it, on real processes. A client's reading, order and price timed out at a paused console. The client closed them, and later had newer ones confirmed by the other console.
Three intervals on, the first console woke and made all three. The next record was fresh, with the generator out again, a price of 900 for 60, and a residual of 4,990 kW for 90.

**Cause.** A console dated a post when it handled it. It never asked when the post had come, or whether anybody still waited for it.

**Fix.** The kernel knows both, however long the process stood still (`TCP_INFO`). A post is made only if its connection is open and it came within `POST_STANDS_S`.
The check is inside the change, so a pause after it is safe too: on etcd a newer post fails the compare, and the check runs again. On SQLite the lock is held.

**Test.** `tests/console/test_abandoned_posts.py`, which failed before: a stopped console with connections closed, one with connections left open, and a post held up on its way to the store.

**Cost.** A console or a store that is over 5 s late answers 424, where it used to succeed late. A client that closes its connection without waiting for the answer may have its post dropped.

**What is left.** A post that the network or a proxy holds back is as young as its arrival. One that is given up within 5 s, with its connection left open, can still land in those 5 s. Neither breaks a promise, since a request that is still open may yet be carried out.

**An independent attack** tried curl in seven ways, a late body, an idle connection, a paused etcd member, and nginx in front of a paused console. No post was wrongly made or refused.
A half-closed connection gets no answer, and its post is dropped. A paused nginx passed on an old post whose connection was still open, over a newer one, and none whose connection was closed. So the docs now say to close it.
Without the fix, the test's case of closed connections passed in three runs of seven, as that is a race. Its other two cases failed.
