# Tests changed with the notices behind a record

[The design](../design/delivery.md) no longer tells a lost record from silence, so `test_wait.py` became `test_broadcast.py`.

| test | what changed |
|---|---|
| The missing are late a quarter of the time after nearly all have replied | The rule is now that time again and 0.15 s, and the test pins it as closely |
| Stragglers have a patience at most | They have 5 s at most. Only a lost answer, or a home of an earlier release, now waits for this |
| Laggards are no crowd | Gone. Far hosts count like the others, since only a lost answer now waits for this rule |
| A record reaches every home in one far trip | Unchanged. Its homes now ask, and a notice takes as long to send as a record |
| A queue that moves gets no copies | The same limit. A home has four messages for one, and each takes a quarter as long, so the queue takes the same 5 s |
| A crowd that is dead gets single copies | Stricter: the others act within one far trip, and not within 3 s |

The simulator gives a notice no moment of its own, so the tests that strike at every step have the steps that they had.
`timing/test_delivery.py` is new. It loses records and notices between the product's own cell and homes.

A model that did not write the change has read both files. The limits on the last act and on copies are the same or stricter.
The waits for a repeat are pinned as closely but are longer by design, including one that the table lacks: a crowd whose last answer came after 3 s is late at 7 s, not 4 s.
