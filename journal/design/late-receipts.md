# A home repeats its receipt until a record has it

## The problem

Only the next record could say that a home had acted. In the simulator, a home whose line failed just after its act was listed in `not_acted`, and lost that interval's pay for good.

## Options

Only the last was built.

| option | why not |
|---|---|
| The next record waits | A home may be away for days |
| Pay whoever is not heard from | A home that was dead would be paid |
| The leader keeps a list of who may yet answer | It must outlast leaders, lost disks and restores, and each home knows its own part anyway |
| Every answer has receipts for the last day | 2.3 kB an agent in each interval, for a rare case |
| A fifth list in the hash tree | Homes of 0.3.0 could not read the record |
| A home that finds itself listed repeats its receipt, until a further field of a record has it | |

## The choice

A claim names the record by its hash, as the receipt does. So the leader needs no old record, a concentrator can't move a receipt to another interval, and the auditor's check is unchanged.
`settle` counts it only for a home that took part. A host works its claims out again from its journal when it starts, so nothing new is saved.

Only the intervals of peak events are claimed, since nothing else is paid. No record waits for a claim, and no request is repeated.
Each host offers one claim an interval, and each cell and record takes four hashes. They are drawn anew each time, so a false one blocks no other.

## The cost

- One byte in each host's answer, and 12 for each agent that has a claim.
- About 80 bytes in the record that credits a home, and at most 11 kB.
- A home is credited by the first record after it has caught up. It is not while it, its concentrator, the leader or a replica of the auditor runs 0.3.0.
- After a mass outage the claims queue for hours: see [LM1](../bugs/LM1-late-credits-trickle.md).
- A claim is forgotten if the host restarts after its journal has dropped that record, which by default takes a day of records.
