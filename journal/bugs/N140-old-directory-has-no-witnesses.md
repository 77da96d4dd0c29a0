# N140: a leader on an old directory took "no hosts" for proof, and wrote over confirmed records

Status: fixed by [the auditor's commit](../design/commit.md), but for what no design can tell. The rest is what came before.

**How it showed.** An independent tester, on real processes. Homes had joined by invitation, so the given `directory.signed` of the coordinator and of the auditor listed none. Both lost their `data_dir`, and a backup was restored.
The leader wrote stale records over three fresh ones, while all eight homes were up and held them.

**Cause.** The witnesses were the hosts of the leader's own directory. With none, none was missing. The homes could not correct it, since it let in no host that it did not list.

**Fix.** Agents that the ledger's newest record counts, and the directory lacks, are witnesses that have not answered. A directory with no agents offers no witness at all. The leader says so, and waits. [N142](N142-standby-misses-the-directory.md) brings it the directory.

**Test.** `tests/protocol/simulated/test_old_directory.py`. All three cases failed before. The tester's case now keeps every record.

**Cost.** A new deployment writes no record until its first agent is enrolled, and then writes the stale ones that it owes. It can't tell itself from one that has lost everything. The same goes for a new leader after every agent is retired.

**Afterwards.** An independent attack tried a start with no agents, and a new leader after all or most were retired. Each cleared once it had agents. It found [N240](N240-a-host-that-the-directory-lacks.md), where the ledger is as old as the directory, and [N242](N242-made-up-homes-in-the-last-record.md).
Since N240's second round, a coordinator that loses only its `data_dir` still knows every host. What is left of N240 is left of this bug too.

An independent attack on that round is recorded under N240.
