# N143: after a change of brokers, a host that lost its `data_dir` never rejoined

Status: partly fixed

**How it showed.** An independent tester, on real processes. A deployment moved from direct links to a broker as documented. A host then lost its `data_dir`, went back to direct links, and was left out of every interval.

**Cause.** Only the directory in `data_dir` listed the brokers, and a host hears of directories only through them. The same held once both addresses of a pair had been replaced.

**Fix.** When its brokers change, a host keeps a spare copy of the directory beside its keys, and starts from the newest that it has. It leaves the given file alone, since the operator may be copying a newer one there.
`enroll brokers` now also names the directory among the files to copy in the move from direct links.

**Test.** The last two in `tests/findings/test_n142_n143_lost_directories.py`. Both failed before. The tester's host now rejoins.

**Cost.** One more file on a host whose brokers have changed.

**What is left.** A host that may not write beside its keys, as under `hushgrid-host@.service`, can only log which file to copy to it. If nobody does, the bug remains for that host. A test that is expected to fail shows it.

**Afterwards.** An independent attack read the code for a spare copy that is damaged, old or another deployment's. None does harm.
