# K2. A wiped log beside a restored ledger forked past absent hosts

Status: partly fixed

- **Found by** the simulator's stories of restores.
- **How it showed.** A stale record that had reached only a few hosts got a second one while those were away.
- **Cause.** Most hosts' word was enough, even when the servers could tell that they had lost their past.
- **Fix.** If the log lacks the ledger's head, and the coordinator has not watched the ledger since the next gate, every host must answer. See [the design](../design/a-lost-past.md).
- **Test.** `tests/protocol/simulated/test_lost_past.py`.
- **A second way.** Copies that agree also forked past a few hosts in reach that an old directory lacked. Since [J9](J9-a-new-host-blocks-a-failover.md) such callers are outnumbered, because one that only awaits its hand-over must not block a failover.
- **Its fix.** That one holds no record. A host that does now says so in its handshake: by ALPN on a direct link, and after its certificate in a hello. It is never outnumbered. Nodes of 0.3.0 skip both, and say neither.
- **Its tests.** `test_one_that_holds_records_does_even_if_the_ledger_and_the_log_are_put_back_to_agree`, and `tests/transport/test_unlisted_callers.py`.
- **Left.** Copies of the log and the ledger that agree look like a power cut, if no host that holds the record calls a coordinator. That is M1. An unlisted host that calls only a concentrator counts as away.
