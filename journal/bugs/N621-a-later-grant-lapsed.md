# N621: an altered concentrator could still make hosts grant an interval twice

Status: fixed

**How it showed.** An independent tester found it by reading [N451](N451-a-concentrators-votes.md)'s fix, and ran it in the simulator. Two leaders had a store each, and the auditor was down.
The concentrators kept records from their hosts, and held up the second leader's poll for interval 2 until the hosts had granted interval 3 to the first. Then they repeated the second's summons.
The hosts granted interval 2 again, and the stores forked. Without the repeated summons they did not.

**Cause.** A grant lapsed only for a leader that said it had seen the claim, but a claim of a later interval was exempt, since hosts never showed those.

**Fix.** (`protocol/device/chain.py`) Hosts show those too, and the exemption is gone.

**Test.** `test_n621_*` in `tests/findings/test_n451_n510_a_concentrators_word.py`, which failed before.

**Cost.** A hello can carry a claim where it had none.

**Read** by an independent tester, who saw its tests fail without the fix, and found no way to break it. No new attack was run.
