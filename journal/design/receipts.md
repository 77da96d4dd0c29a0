# `not_acted` rests on the hosts' own receipts

## The problem

A concentrator told the leader which of its cells' agents had acted, and was believed ([N513](../bugs/N513-a-concentrator-says-who-acted.md)). In the simulator, one that named everybody hid a host that had died before the record.
Members are now paid by that list. The leader must do nothing for each home, and the record must not wait.

## Options

Only the last was built.

| option | why not |
|---|---|
| Hosts sign, and the leader checks | two minutes an interval at 400,000 hosts |
| The same, for a sample | a lie about one home passes |
| A MAC under a key that host and leader share | each new leader would agree 2,000,000 keys, at 50 µs each |
| A MAC under the seal key, and one XOR for each cell | a failure does not say whose, so one bad home costs its whole cell its pay |
| The cell sends the MACs to the auditor, and shows the leader a signed list | If the auditor dies just after it signs, the next record is written as soon as it is back. The leader would have to wait for the cells, by a new timeout that a liar can always use up |
| The cell sends the MACs to the leader, which has the auditor check them | the leader waits only for the auditor, as it must anyway |

## The choice

A receipt is 8 bytes of BLAKE2s over the agent's number and the record's hash. The leader keeps runs of confirmed agents by cell, and passes on only receipts that are new. The auditor's workers check them, and log nothing.
With a period, that is over long before the next gate. A record waits only for receipts that had come when it was about to be made, so a trickle of false ones can't hold it up.

- Four bytes were planned. But a concentrator can try 2,500 guesses a second in each cell, and would hit one in three weeks. Eight need no limit on tries.
- A key can change between the act and the check. The auditor tries its last few directories, and a host that has lost its place uses the key of its last pass.
- Hosts that speak to the leader itself give none.

## What it costs, and what is left

Each cell's report of its health first had 12 bytes for each agent that acted. Now it has [one XOR](quiet-leader.md), and the receipts follow only if that fails. A new leader has them all checked again, beside its first clearing.

**A concentrator can still withhold a true receipt,** and that home is then named. No design can tell: in another history the host lost power between its act and its answer, or the concentrator never gave it the record.
It is the host's only way to the market. The list is defined as the agents whose word had not come, so it stays true, and the home's own journal settles a dispute.
An altered *leader* can write any list. That is the operator, who also pays.
