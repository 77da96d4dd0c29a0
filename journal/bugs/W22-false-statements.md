# W22: a change of directory put false statements in the ledger

Status: fixed, by [a record that lists who was enrolled](../design/record-lists.md). What follows is from before that.

**How it showed.** Homes that had just been enrolled stood in `not_acted`, for an interval in which they did not exist. A successor that finished a pass under an older directory wrote a `homes_enrolled` that
was not `homes` plus those left out. The members' log showed "countersigned at" a price for an interval whose record came too late, and ended stale. `hushgrid check` read neither count, nor `not_acted`.

**Cause.** Both fields were worked out from the newest directory, and not from the one that they speak of. The auditor never learns whether a record was committed.

**Fix.**
- `not_acted` is drawn only from the agents that were enrolled when the record before it was cleared. A coordinator remembers those of its own last record, and a successor reads them from the sealed totals in the ledger's store.
- With a set, `homes_enrolled` is counted from that set and its `left_out`.
- The members' log says that a record was countersigned, and gives no clearing price.
- The judge now fails a wrong `homes`, `homes_enrolled`, `lists_root` or `fill`, a `not_acted` that names a bystander or omits a participant that held, a schedule that omits a generator,
  an answer with no pass, and a stale record that names a pass or a consensus that it did not have.

**Test.** `tests/protocol/simulated/test_who_acted.py`.

**Cost.** The JSON lines of the auditor's log have lost `price`. The sealed totals have one more field, and a new leader reads them once as it takes over.
The auditor keeps the participants too, with the record's [claim](F3-another-ledger.md). So does each host that granted that claim, and a leader that lacks them asks for it as it takes over. Its hellos are then a record larger.

**Afterwards.** An independent attack killed the leader at four moments, in a fleet that had retired 20 homes. At first a successor went by the record's counts alone, and omitted 5 of the 20 homes that had not acted. That is mended, and tested.

`test_so_does_a_successor_that_finds_no_sealed_totals` failed until the auditor kept them. With its log lost too it failed until the hosts kept them, as did `only_the_hosts_to_ask`.
That one still failed if every host had lost its disk as well: the leader omitted the newest homes, since a record does not name its directory.
Now the low 25 bits of a pass's id are the last agent that is enrolled, and numbers rise. So the record itself says enough, and needs no new version, which every outside verifier would have had to learn.
The case `lose their disks` failed before. An id has 38 random bits left, and the last record of an earlier release is read as it was.

The exception for agents that had been retired since was a bug of its own: [N200](N200-retired-and-idle.md). An independent tester saw the tests of the hosts' claims fail without that fix, and did not attack it on real processes.

Later, `test_never_stale`'s case `directory-14` failed: `not_acted` named a home that had been retired and enrolled again under its old number, which only that test does. The leader knew the participants, but added everyone enrolled below the last of them. It now names only those that it knows took part.

An independent tester saw `lose their disks` fail without the id. Seals hang on the whole announcement, so fewer random bits do not repeat them.

**What is left.** At 400,000 agents about one random id in 80 looks like a new one. If it is the last of an earlier release, and every list is lost too, that one `not_acted` omits homes.
One case of `the_random_id_of_an_earlier_release` is expected to fail. No fix was tried. Such a record is already written, and does not say which release drew its id. A mark in new ids would make a misreading rarer.
