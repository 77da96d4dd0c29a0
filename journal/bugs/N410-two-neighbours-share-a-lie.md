# N410: two neighbours can get any lie through the inspection

Status: fixed by [the proof of a bid](../design/proof-of-a-bid.md). The rest is what came before.

**How it showed.** An independent tester found it, on real processes. Among 14 homes rated 100 kW, each with its own host, two that shared an edge altered their software. One claimed 5 GW.
All six intervals were fresh at 290, where 65 was right. Nobody was left out, and nothing warned. With an honest partner, the liar was named and left out of all six.

**Cause.** A lie that is one step on the ladder shows in only half of the 256 trials, and a proof needs 182. Only an edge's other end confirms its answer, and both give theirs after they have seen the trials.
So in half of the trials that show the lie, the two let their edge carry it to the partner. Each then passes about 192, which is enough over 99 times in 100.

**Fix.** A true bid now passes every trial, so none may fail. Whatever liars say of the edges between them cancels. So in each trial that shows their lie, one of them fails.

A true bid used to withhold a trial that came out near the edge of the noise's range, since that would have told of the bid. Now the sum wraps round, so it is uniform in every trial.
For each draw of noise a home commits to a pair in no order: the noise, and the noise less the width of its range. It opens the one that brings the sum back within its rating. Nobody sees which it was.
A liar could commit to a pair that is 5 GW apart. So there are 256 draws for 128 trials, and the challenge has the other half opened in full. Those serve no trial, so they show only noise.

It needs no new step or primitive. Each proof is judged alone, on answers that its home has given or confirmed, so nobody can make a true one fail. Nor can chance any more.
The noise is smaller too, so one home can claim three to five times its rating, where it was 7 to 14. A lie that rises and falls reaches 6, 17 and 26 times at 100, 880 and 1,926 probes, where it was 70, 190 and 290.

| tried | before | now |
|---|---|---|
| the same pair among 14 homes, on real processes | all six intervals fresh at 290 | both left out of all six, in the first pass. Balance and price were right |
| a liar with 1, 3 or all of its neighbours, under tree, gossip and cells | it set the price in all nine | left out of a fresh, right record in the same pass, and no honest home left out or named |
| the campaign and the privacy attacks | | [no fault of the proof](../design/simulator.md#with-ratings) |

**Not chosen.** To dispute an edge whose ends pass too few trials together would stop two, but not three. Commitments that can be added up, such as Pedersen's, would need hundreds of operations on a curve for each edge and pass.

**Cost.** The protocol's version is now 9. A proof's reply is 17 kB, where it was 20. It takes twice the hashes: about 1 ms to make and 0.6 ms to check, against 0.3 and 0.2, in one run on a busy machine. The auditor has half as many trials to add up.

**What is left,** by reasoning. Each member of a group can risk one false pair, and fall silent if that is opened. A group of 256 then has one for every trial, and can carry any lie. One of 180 succeeds about 3 times in 1e10.
A group can also choose which of its members fall silent, once it has seen the trials. Each member at most doubles its chance, from 2^-128, so that takes about a hundred.
Either group must be joined by edges in one cell, and nobody picks a neighbour. A hundred homes can claim 50 MW without that. More draws would raise the number, at a cost in proportion. Only a proof of each pair would close it, which needs a curve for each trial. That was not tried.

**An independent attack** found that a group could also choose among its edges, so that sixteen homes were enough: see [N590](N590-a-group-picks-its-lie.md), which is fixed.
It found no way to fail a true proof. 3,000 of them held, at the very edge of ratings from one unit to the largest, with 1 to 1,926 probes. By reading, a trial shows nothing new, and a host answers only one challenge.
On real processes with etcd, twelve homes that bid exactly their ratings were upgraded from version 8, one of them late. Then two were killed at each of 12 gates. All 35 records were fresh, and no other home was left out.

**Test.** `test_nor_is_that_of_a_home_whose_neighbours_help`, in `tests/findings/test_l1_false_power.py`, failed before. In `tests/consensus/test_proof.py`, `a_member_for_each_draw` is expected to fail.
