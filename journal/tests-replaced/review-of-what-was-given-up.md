# Review of the last changed tests, and of what is said to have no fix

A model read these at f3138679, the tests beside their earlier forms. It ran nothing, and took the write-ups' figures as given.

| test | verdict |
|---|---|
| X28 | **In part.** The failover, kill, stall, cut and 31 s are back, as strict xfails. Each asks for one stale record, where the failover asked for six and the others for three |
| X42 | **Still weaker.** The leader stamps `committed_at` before the auditor signs, and the wait ends only after that signature, so the new assertion all but can't fail. The ledger still gets a second wait. That follows from the new commit, and eased-audit.md should say so |
| The judge, for seed 63000078 | Sound. It allows one more value, and a control refuses 30 kW. A second, different cut opens the whole range, as other uncertain cuts do |
| `hostile_broker.py` | The assertions are unchanged, and there are more misdeeds. Unrecorded: each path's first sealed message now always arrives intact and at once, and the scripted pair alone satisfies `forged` and `replayed` |
| Names gone: the programme, one host in twelve | As strict. One host in 30 is no longer an xfail, as its row says it is |
| Names gone: tiny cells | 7 of the xfail's 68 timings, so it could miss a fault of 1 in 30, as N20's was. No passing case is lost |
| Names gone: X5, X12 | Stricter than at ead538d1 |
| Names gone: X7 | **Weaker, as recorded:** a first wait of 4 s for 2. The name is back, as an xfail |

The other 50 gone names were not compared again.

| argument | verdict |
|---|---|
| B9, K5, K12, K15, K16, K22, K24, K25, K47, K63, K64, K69, K71, K76, N906, N907, N975, P10, P13 | Sound, within the limits that each states |
| K54, K55, P14 | The attempt failed for the reason given. P14's ran only in a model |
| K20 | The attempt broke the promise that hosts get a record only after the append. That is a conflict of promises, and no proof that nothing else works |
| K35, K36 | **The built fix worked,** at the cost of an interval under two faults, or only in smaller fleets. Both are unfinished, as they say |
| K48 | **A fix exists, and was declined.** A protocol number would answer the objection about 0.3.0. A second root only in a pass on the whole grid was not considered |
| K52 | **The "failed attempt" cured the pause of the leader alone,** 0 of 60. It was declined. Like K59, N12 and N894, it says "fixed" while a case is left |
| Q5 | **"No fix is possible" is too strong.** Counting powers at the lowest allowed voltage would keep the fuse, for about a tenth of the room |
| K62 | Sound against a writer that goes on deleting. Putting one deleted record back from the auditor was not tried |
| K43, K51, K57, N1051 | Choices, or ideas that were not built. None shows that no fix exists |
| K42, N980 | Sound for the present NATS server. No mended server was tried |
