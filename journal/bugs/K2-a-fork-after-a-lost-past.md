# K2. A wiped log beside a restored ledger forked past absent hosts

Status: partly fixed

- **Found by** the simulator's stories of restores.
- **How it showed.** A stale record that had reached only a few hosts got a second one while those were away.
- **Cause.** Most hosts' word was enough, even when the servers could tell that they had lost their past.
- **Fix.** If the log lacks the ledger's head, and the coordinator has not watched the ledger since the next gate, every host must answer. See [the design](../design/a-lost-past.md).
- **Test.** `tests/protocol/simulated/test_lost_past.py`.
- **Left.** Copies of the log and the ledger that agree look like a power cut. That is M1.
