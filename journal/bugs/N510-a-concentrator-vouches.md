# N510: an altered concentrator vouched for a ledger that had lost records

Status: fixed by [the auditor's commit](../design/commit.md). The rest is what came before.

**How it showed.** A developer found it by reading, while [N451](N451-a-concentrators-votes.md) was being fixed, and run in the simulator. The ledger and the auditor's log were put back, and most hosts held the lost records.
The concentrators said that they held nothing newer, and the leader wrote those intervals again. It did the same when they kept back the claim that their hosts had granted.

**Cause.** A new leader took a concentrator's counts of witnesses on its word.

**Fix.** A host signs what its hello says of the ledger's end, for that leader alone. The leader believes each count only as far as N451's sample bears it out.
A hello counts only together with the claim that it names. A host that signs badly counts as missing, so a large one is no more waited for than if it were silent.

**Test.** `test_n510_*` in `tests/findings/test_n451_n510_a_concentrators_word.py`. Those with an altered concentrator failed before.

**What is left.** With over 256 hosts, a record that the auditor granted may have reached none in the sample. If the auditor is then away, a concentrator can count the few that hold it among the rest. A test that is expected to fail shows it.
Only every host's signature could show that, which takes two minutes at 400,000 hosts. Or the leader could always wait for the auditor, which could then stop stale records alone.

**Cost.** As for N451. A host signs once more for each new leader.

**Afterwards.** An independent attack played the stories of lost records and claims again with concentrators, before and after this fix. None got worse. On real processes it found [N620](N620-a-large-claim-in-a-hello.md).
