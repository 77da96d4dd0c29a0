# N551: after `--compromised-since`, hosts could no longer heal the ledger

Status: fixed by [the auditor's commit](../design/commit.md). The rest is what came before.

**How it showed.** An independent tester, on real processes. A coordinator's key was changed, and later ended from interval 3 on. The ledger's disk was then lost, and an older backup restored.
Every host held all 11 records, but only 3 came back, and the market stopped for good. `revoke-auditor-keys --compromised-since` did the same.

**Cause.** Each record had to stand by its own signature and countersignature. A leader signs records again only for a host whose newest is withdrawn, and nothing is ever countersigned again.
A host that restarted also set such records aside.

**Fix.** A record is also genuine if the hashes lead back to it from a genuine later one. If the next record is missing, the leader follows the chain back from the later ones that hosts show, 64 at a time.
A host adds its newest record to its answer to a new leader, so the gap may be of any length. It keeps withdrawn records that lie before its newest.

A thief gains nothing. However many hosts show a record under an ended key, their number does not count. A fresh one still needs a countersignature by a key that the auditor has had.
What has been traced is forgotten with each new directory, since that may end the later record's key too.

**Set aside, by reading.** To sign every host's journal again would not mend a countersignature, or reach a host that is away.

**Test.** `tests/findings/test_n551_healing_past_an_ended_key.py`. Of the first five, all but the last failed before, and the last two fail if their check is taken out. The tester's two cases now get all 11 records back.

**Cost.** One more record in the answer of a host that is far ahead of the ledger. Healing can take 3 s more for each 64 such records.

**What is left.** Until one record has been written under the new keys, nothing tells the withdrawn records from a thief's. That is what the option asks for, so the documents say to take a backup first.
No fix is possible: a thief with that key can give hosts records that differ in nothing from true ones, and the option exists to drop those. `before_any_record_is_under_the_new_key` is marked as expected to fail.
The leader then refuses to go on, except as [N552](N552-withdrawn-is-not-empty.md) says.

**Attacked** by an independent tester, who saw its tests fail without the fix. On real processes a thief wrote three records, and one host kept them through the revocation. The ledger and the auditor's log were then lost. All true records came back, and none of the thief's.
With both keys ended, records were written over: [N652](N652-hosts-that-are-ahead-counted-as-empty.md). The change had also taken `parse_record`'s cache away by a slip, and that is put back.
