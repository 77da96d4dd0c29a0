# A review of eight claims that no fix is possible

A model read each argument against the code at 055472bf. Nothing was run, so every fix and narrowing that is left is untried.

| bug | verdict | why | left to build |
|---|---|---|---|
| K15: a car's energy | **Unsound in part** | It holds for a charger that sends only registers, and for other load on its only meter. But the agent also asks for power, which `EnergyCount.read` never sees. With power samples, a change of register and a charge can differ. A true step of 3 kWh in half an hour is dropped, whatever the power says | Fix, where samples are frequent: count a step that the integrated power bears out, and drop one well beyond it. Some chargers freeze their power, so never count power alone. Hourly reports stay ambiguous |
| K16: a gateway's envelope | Sound | The host can't know which duty gives way. A lower setpoint would understate the home's power in the ledger | The operator is still not told: `past_envelopes` reaches only the host's log and `problems.txt`. Naming a home would disclose part of its bid, so a report needs its owner's consent |
| K22: a frozen machine | Sound | A freeze can fall between any check and the act. With silent relays, a sleep and a clock that is set look alike | The challenge before each act is not built. A host asks for the signed head only at a start, or after a jump (`TimeCheck`). It would catch a `Commit` that waited in a socket. It costs a round trip for each act, and makes acting depend on the auditor |
| K23: memory, as a bid is read | **Unsound in part** | M3 holds for a value that changes before any checksum exists. But a sealed file has one. `_read_csv` checks the text, and parses the numbers once. Their first checksum is in `Bidding._read`, after the gateway returns. A flip between the two is cleared, although the true bytes were at hand | Fix: derive the bids twice from the same bytes, and compare checksums. That catches a passing fault. A false input stays |
| K24: false bids, and the operator | Sound | A lie within a rating is a possible true bid, and a home that is left out looks like one that is down. A proof for each home would not bind a shared host further: it can split its lie by their ratings | The default is still 100 kW a home. A rating from the main fuse at enrolment would give about 17 kW on 3 × 25 A. Nobody signs the wholesale price or the grid's meter; that needs their sources' help |
| K65: no record without the auditor | Sound, as a trade | A second way to commit need not meet the first, and such a design forked in 5 of 250 stories | None. Devices hold, and `console/reissue.py` reissues the last schedule as stale, 1 s after the deadline. "No record" stays true |
| K67: a boot with nobody in reach | Sound | A current disk and an old copy read the same. The note from this boot, the equipment's word, the signed head and the newest record each already end `Silent` | None in software alone. It takes a counter that a restore can't put back, such as a TPM's |
| K68: a stale generator moves, and a restart cuts | Sound | A generator that holds never ends a shortage of ramp. After a restart, the same setpoint can pass an owner's limit, and so can none | None. The record now lists signed `steps`, and a cut is marked stale. A gateway's own move shows only in `offers` |

Since then, the fixes of [K15](../bugs/K15-a-cars-energy.md) and [K23](../bugs/K23-a-flip-as-a-bid-is-read.md) have been built. The narrowing of [K22](../bugs/K22-a-frozen-machine.md) was tried, and that of [K16](../bugs/K16-a-gateways-envelope.md) weighed.
