# N365: some flipped bits in a backup dropped its posts without a word

Status: fixed

**How it showed.** An independent tester suspected it from the code. About 4,000 bits of a small backup's schema and posts were then flipped, one at a time. For 15 of them the records verified, and the posts were gone, with no `posts_damaged` to follow.

**Cause.** The posts have a checksum. But a missing table or row was taken for a backup that had none.

**Fix.** A backup that holds posts says so in SQLite's `user_version`. If they are then missing, they count as damaged: the records are restored, and consoles raise `posts_damaged`.

**Test.** `tests/ledger/test_damage_and_restores.py`: `has_lost_its_posts`, which failed before. None of the same flips is silent now.

**Cost.** Such a backup has `user_version` 3, not 1. Earlier releases only ask whether it is 0. Backups that were made before lack the mark.

An independent attack flipped the bit that hides the row of posts, copied that backup with `backup`, and restored the copy, on real processes. `status` exited 1 and said that the posts were damaged.
b2b75f1 restores the records of a marked backup. Its own backups hold no posts, and are not taken for damaged. The test was seen to fail without the fix.
