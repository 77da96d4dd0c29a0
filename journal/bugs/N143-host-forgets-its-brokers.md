# N143: after a change of brokers, a host that lost its `data_dir` never rejoined

Status: partly fixed

**How it showed.** An independent tester, on real processes. A deployment moved from direct links to a broker as documented. A host then lost its `data_dir`, went back to direct links, and was left out of every interval.

**Cause.** Only the directory in `data_dir` listed the brokers, and a host hears of directories only through them. The same held once both addresses of a pair had been replaced.

**Fix.** When its brokers change, a host keeps a spare copy of the directory beside its keys, and starts from the newest that it has. It leaves the given file alone, since the operator may be copying a newer one there.
`enroll brokers` now also names the directory among the files to copy in the move from direct links.

**Test.** The last two in `tests/authority/test_lost_directories.py`. Both failed before. The tester's host now rejoins.

**Cost.** One more file on a host whose brokers have changed.

**Afterwards.** An independent attack read the code for a spare copy that is damaged, old or another deployment's. None does harm.

**Second fix.** A host that may not write beside its keys keeps the copy beside its config. `may_write_only_beside_its_config` failed before.
This entry used to say that `hushgrid-host@.service` allows neither. By its text it does: the node's folder is its `StateDirectory`. That was read, and not run under systemd.

**What is left, and why no fix is possible.** A host that may write only in its `data_dir`, and loses it, has just the files that it was given. Every address in those is dead, and nobody dials a host that is behind brokers.
It logs which file to copy to it when the brokers change. A test that is expected to fail shows it.

**Independent attack on the second fix.** By reading alone: nodes whose configs share a folder may read each other's copy. One of another cell or another deployment is refused, so none does harm.
