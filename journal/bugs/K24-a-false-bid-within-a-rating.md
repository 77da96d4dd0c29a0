# K24: a member can bid anything within its rating

Status: open

**Found by.** A reading of the threat model.

**How it showed.** One home adds its rating to its demand. These are the price's moves in %, as the median (and worst) of 24 hours of the closed-loop town, by the central solver.

| rating | 200 homes | 3,000 homes |
|---|---|---|
| 100 kW, the default | 13 (74) | 0.7 (4.5) |
| 17.25 kW, a fuse of 3 × 25 A | 2.4 (10) | 0.13 (0.9) |

**Cause.** A lie within a rating is a possible true bid. Only a meter that the member does not control can tell.

**Why the rating does not come from the fuse.** The member types that into `join`, so a liar would give a larger one or none. Only the board's figure binds, and `--rating-kw` of `init`, `invite` and `rate` takes that already.
A lower default would leave out a larger house just when it draws most, which the ledger shows: see [I2](I2-ledger-shows-the-car.md). So no code changed, and the manual now gives the advice.
