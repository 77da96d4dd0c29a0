# N705. A true ledger under an ended key was taken for forged

Status: open

- **Found by** an independent test of the fix of K3.
- **How it showed.** With the log lost, the key ended and most hosts behind, no record was written, though every node was up.
- **Cause.** Only hosts that held the head vouched, and the others could get it only after the next record.
- **A fix that was built, and left out** until someone has tried to fork round it. If the head has both signatures and one host of the sample signs that it holds it, those that are behind vouch too.
- **Cost.** While the log has no genuine head, a thief of an ended auditor's key, a coordinator's and a sampled host's can plant a history. On ead538d1 the first two sufficed.
- **Test.** `test_a_whole_ledger_goes_on_unaided` is a strict xfail.
