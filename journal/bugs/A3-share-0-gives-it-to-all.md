# A3: taking a release back could give it to all boxes

Status: fixed

**How it showed.** An independent test of boxes' updates found it. With its fix at 99%, `plan 0.4.0 --share 0` signed "all boxes run 0.4.0".

**Cause.** A plan remembered one earlier release, which could be the very one that was taken back.

**Fix.** The plan lists all that were given to everybody and not taken back. A share of 0 moves only that release's boxes. A share for an earlier release in mid-rollout would move every box, so it is refused, with the command that goes back in stages.

**Test.** `test_taking_a_release_back_moves_only_its_own_boxes`.
