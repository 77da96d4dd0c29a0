# N410: two neighbours can get any lie through the inspection

Status: open

**How it showed.** An independent tester found it, on real processes. Among 14 homes rated 100 kW, each with its own host, two that shared an edge altered their software. One claimed 5 GW.
All six intervals were fresh at 290, where 65 was right. Nobody was left out, and nothing warned. With an honest partner, the liar was named and left out of all six.

**Cause.** A lie that is one step on the ladder shows in only half of the 256 trials, and a proof needs 182. Only an edge's other end confirms its answer, and both give theirs after they have seen the trials.
So in half of the trials that show the lie, the two let their edge carry it to the partner. Each then passes about 192, which is enough over 99 times in 100.

**Why it is open.** No fix was tried in code. Asking for more trials does not close it: four neighbours would each pass 224, as an honest home does.
An edge's answer would have to be bound before the trials are shown, without showing its message. It is no worse than before [the inspection](L1-one-member-sets-the-price.md), when one home was enough.
Nobody picks a neighbour, but each home has twelve. So in a small fleet many pairs are neighbours, and in a cell of 2,500 about one pair in 200.

**Test.** `test_nor_is_that_of_a_home_whose_neighbour_helps`, in `tests/findings/test_l1_false_power.py`, is expected to fail.
