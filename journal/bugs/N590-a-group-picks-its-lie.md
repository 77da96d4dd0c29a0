# N590: sixteen homes could pick their lie after they had seen the trials

Status: fixed

**How it showed.** An independent tester found it, while attacking the fix for [N410](N410-two-neighbours-share-a-lie.md), which was thought to hold below a hundred homes.
In the simulator 16 of 40 homes got a false total through the inspection. On real processes 20 of 29 did, in all five intervals. Every record was stale (`auditor_refused`), and no liar was left out.
Honest neighbours were named in the disputes. No wrong price was seen: the lie was more than the fleet can bid, and the leader refuses such a total.

**Cause.** A prover commits to each edge's message, and shows it if the edge is given up. Nobody held that commitment against the other end's. So a liar could commit to a false message, and dispute the edge only if it then wanted that lie.
That is a choice for each edge, also to an honest neighbour, and a home has twelve. Each false message was out by 2^63 at one probe, so a trial saw only whether it had picked an odd number of them.
With more edges than trials, some set of them cancels in every trial. It takes a ladder of over 128 probes, as small fleets have.

**Fix.** Both ends of an edge commit to it, even one that proves nothing. They have the same message and key, so honest ends agree. An edge whose commitments differ is disputed, whatever its answers.
So a false message always counts, and that is settled before the trials are shown. A liar could already dispute its own edges, so it gains nothing. The commitment is one that the prover already gave, so it shows nothing new.

**Test.** Both cases in `tests/findings/test_n590_a_group_picks_its_lie.py` failed before. On real processes the 20 are now left out of all five intervals, which are fresh.
With the fix, 300 new stories with ratings, and 60 with cells too, kept every promise.

**Cost.** A host that proves nothing sends 16 bytes more for each edge to a prover. It takes 6 µs more for each at 100 probes, and 24 µs at 1,926. The message changes within version 9, which was not yet released.

**Read** by an independent tester, who saw its tests fail without the fix, and found no way to break it. No new attack was run.
