# N410: two neighbours can get any lie through the inspection

Status: open

**How it showed.** An independent tester found it, on real processes. Among 14 homes rated 100 kW, each with its own host, two that shared an edge altered their software. One claimed 5 GW.
All six intervals were fresh at 290, where 65 was right. Nobody was left out, and nothing warned. With an honest partner, the liar was named and left out of all six.

**Cause.** A lie that is one step on the ladder shows in only half of the 256 trials, and a proof needs 182. Only an edge's other end confirms its answer, and both give theirs after they have seen the trials.
So in half of the trials that show the lie, the two let their edge carry it to the partner. Each then passes about 192, which is enough over 99 times in 100.

**Why it is open.** No fix was tried in code. Asking for more trials does not close it: four neighbours would each pass 224, as an honest home does.
An edge's answer would have to be bound before the trials are shown, without showing its message. It is no worse than before [the inspection](L1-one-member-sets-the-price.md), when one home was enough.
Nobody picks a neighbour, but each home has twelve. So in a small fleet many pairs are neighbours, and in a cell of 2,500 about one pair in 200.

**What could be tried.** Nothing shows that a fix is impossible. These two are reasoning and binomial sums alone: neither was run, or attacked.

1. **Count the trials that both ends of an edge pass.** An edge's answer cancels between its ends, so in each trial that shows the lie, one of the two fails. Together they pass about 128, and two honest homes about 196.
   An edge between provers with under 155 would count as disputed. The repair already takes such an edge off, and each end shows the message and the pad that it had committed to. The liar's proof then fails, and an honest end's holds.
   No message changes. An honest edge would fall short 4 times in 1e9, which costs a repair, and the pair would escape 4 times in 10,000. With 512 trials and a limit of 325, both are under 1e-9.
   It stops two, but not three: each two of those would pass about 171. Nor does it stop a partner that proves nothing, but that one can claim any power by itself.
   To check: a liar can withhold trials to get all of its own edges taken off, so that must cost its neighbours no more than a dispute does now.
2. **Bind each edge's answer,** which would stop any number. The sender commits to the message and the pad with commitments that can be added up, such as Pedersen's, and both ends confirm them.
   Once the trials are shown, it proves that its answer follows from those, by one random sum over the trials. Its sums wrap at 64 bits, and the proof must allow for that.
   That is a new primitive, and some hundreds of operations on a curve for each edge and pass, also for the cell that checks them. Its time would have to be measured first.

**Test.** `test_nor_is_that_of_a_home_whose_neighbour_helps`, in `tests/findings/test_l1_false_power.py`, is expected to fail.
