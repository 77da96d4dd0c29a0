# N572: members that had lost only `data_dir` waited for a new `coordinators.crt`

Status: fixed

**How it showed.** An independent tester, on real processes, in [N360](N360-revoked-on-a-new-cluster.md)'s second round. No release had it.
All three members lost `data_dir`, and their file was three days old, or from the release before. They logged `may lack a revocation`, and did not start until the authority had written another.
But each still held its own list, with the revoked key in it.

**Cause.** Only the authority's file had a date that counted.

**Fix.** A member that serves writes its own list beside that file every hour, even if it is empty. That list's date counts too, since the member then knows all that it would with its disk.

**Test.** `n572` in `tests/etcd/test_revocations_on_a_new_cluster.py`. Both failed before. In the tester's cases the members now start by themselves, and refuse the revoked key.

**Cost.** One small write an hour. Members that have been down for a day, or can't write to that folder, still need a new file.

Another independent tester read the change, and saw `their_own_list_stands` fail without it. Nothing was found. It was not attacked on real processes.
