# N513: an altered concentrator said that other cells' agents had acted

Status: partly fixed

**How it showed.** A developer found it by reading, while [N451](N451-a-concentrators-votes.md) was being fixed, and run in the simulator. The generators' host died before a record. A concentrator listed them as having acted, so the next `not_acted` omitted them. A list of the wrong length crashed the leader.

**Cause.** The leader joined the cells' lists without looking at them.

**Fix.** (`protocol/coordinator/cells.py`) A cell's list counts only for its own agents. No concentrator runs cell 0, which has the generators that have hosts of their own.

**Test.** `test_n513_*` in `tests/findings/test_n451_n510_a_concentrators_word.py`. Two cases failed before.

**What is left, and why.** It can still misstate its own cells. A case that is expected to fail shows it. The list names each home, so a sample can't check it, and every host's signature would take two minutes an interval at 400,000 hosts.
Even those would not stop it from dropping a true answer, so that a home which has acted is named.

A MAC in place of a signature was [designed, and not built](design/record-lists.md#not-built).

**Cost.** None seen.

An independent tester saw the newest tests fail with the last fix taken out, and did not attack it on real processes.
