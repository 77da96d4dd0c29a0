# K25: a server can cut a member's pay

Status: partly fixed

**Found by** reading the design of [receipts](../design/receipts.md).

**How it showed.** In the simulator, a concentrator that dropped its cells' receipts had all their homes listed in `not_acted`.

**Cause.** A home's word had one chance, and one way, to reach the ledger.

**Fix.** A home that is listed though it acted [repeats its receipt](../design/late-receipts.md) until it is credited. So a cheat must keep it up at every interval until the month is settled, on every concentrator and leader that the home's cell gets.

**What is left.** An operator that does so. Receipts that went straight to the auditor would not help, since homes reach it only through the operator's brokers, and silence there looks the same as a dead line.
Nor would the auditor's check of `not_acted`, since it sees only what is passed on. That operator could as well leave the home out of the pass. The home's journal is then the only evidence.

Nor would another way for receipts stop a concentrator. In the simulator we had one pass on every receipt, and hold back one home's record for a period.
That home then truly did not act, and lost the same interval's pay.

**Test.** `test_receipts_that_a_concentrator_withholds_count_once_it_is_replaced`. `test_a_concentrator_cannot_have_agents_listed_that_have_acted` is expected to fail.
