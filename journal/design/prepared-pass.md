# One prepared pass, whose total is proved

**The problem.** One member could claim 26 times its rating, and an altered operator could commit a price of its own. The inspection that half stopped this doubled the clearing time.
Without it 50,000 homes took 45 to 61 s, mostly in waiting for the dead, once in each of five to eight steps. Each fault had been given a flag or an allowance of its own.

## What replaced it

| step | cell | host | pure logic |
|---|---|---|---|
| before the gate: seeds, and `Ready` | `cell/preparation` | `device/seeds` | `consensus/masks` |
| at the gate: the plan, sent with `Begin` | `cell/cell_summing` | `device/passes` | `consensus/plan`, `cover` |
| save, prove, and send the row up a tree | | `device/device_pass`, `masking` | `consensus/members` |
| ask for what is owed | `cell/cell_pass`, `debtors`, `echo_clock` | | `consensus/tally` |
| check the proofs, twice | `cell/proof_book`, `auditor/proofs` | | `proof` |
| if the equation fails, find the liar | `cell/cell_pass` | | `consensus/examination` |
| the leader holds each cell to the auditor's sums | `coordinator/summing` | | |
| each side proves its two columns to the other | `coordinator/unsealing`, `auditor/auditor` | | `protocol/opened` |
| devices work out the price | `cell/masses`, `cell_gossip` | `device/own_ratio`, `gossiping` | `consensus/ratio`, `gossip` |

Three rules replace the old allowances, retries and outcomes:

1. **A host that owes anything is absent after three asks and a patience of silence,** by a clock that stops when the fault is not the host's.
2. **A cell's one fallback is a new plan for the same pass.** Bids and seals stay, and masks and proofs are new.
3. **The leader only asks again.** A cell that is asked again does better if it can. So a moved cell, a crowd that comes back, a false total and an auditor that has lost its proofs need no case each.

## Where we left the prototype, and why

| the prototype, or its design | ours | why |
|---|---|---|
| The notice, with the token and the first ladder, goes out before the gate | Only seeds do. The pass is announced at the gate | A seed depends on nothing. So the auditor's rules on time stand, and its reboot, a new directory or a new wholesale price before the gate need no rule. It costs one message to each home after the gate, which is also the first ask |
| The plan is sent and acknowledged before the gate | It is made for each pass, and goes with `Begin` | That saves a message and its acknowledgement. A second pass no longer waits for homes known to be dead |
| The cell prepares again with commitments, and all cells keep a flag for a day | The same plan goes on, with evidence as one more debt | No state outlasts the pass |
| Members sign all that they send | Only a branch to a parent is signed | The link to the cell is authenticated, and a name bars a host for that interval only. An altered concentrator can name anyone, as it can drop anyone |
| Proofs go to the auditor | They go to every replica | A failover then needs nothing. Each replica has its own line |
| One member adds up the cells' masses, and signs | Eight in each cell do. A host passes on only a ratio that bears the record out | The record's totals are proved, so the signature added nothing, and one dead reader cost the whole fleet its price |
| Gossip runs on every column, beside the rows | It runs once the price is known, on the record's two columns, until the cell has seen it converge | The rows give the total anyway. A message is 70 bytes, and not 30 kB. No formula need guess the rounds, and a death only starts it again |
| One opening proof for each generator | One for all rows, under hashed weights | Sixty would take 0.3 s |

Witnesses were left out by decision: they save a second, but would let a home be read without its in-neighbours.
Showing an edge's seed, and not its key, would need no commitments to name a false key. But a home that drops out between two passes would then have its first row unmasked.
