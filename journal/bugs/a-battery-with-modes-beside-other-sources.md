# Modes: the ledger stayed off beside a battery with modes and another source

Status: partly fixed

**Found by.** The test of random houses, on new seeds.

**How it showed.** In 10 simulated houses the ledger stayed 0.8 to 5 kW off. Each had a battery with modes.

**Cause.** There were several, and not the one that was first guessed, that such a battery hides the house from its meter.

**Fix.** Each has its own.

| seed | cause | fix |
|---|---|---|
| 96 | A second battery gave way to what the one with modes supplied | It no longer does |
| 52 | The rest of the house went back to its value at the last steady moment, which made the batteries move, so no other came | After a minute of movement the rest stays as it was, while that fits |
| 1088 | A battery offered to supply a duty that the fuse then cut | Batteries bid again after the cut |
| 1028 | A duty counted on a discharge that another limit forbade | Only what is offered makes room |
| 1116 | A battery that stored the surplus was taken to be stuck, so the load that would have used it stayed off | It follows, if the house is in balance |
| 171 | An earlier battery in the file claimed the surplus | Those with modes come first |

Keeping it out of `normal` while another battery gives mended none. Trusting a stuck one again whenever the house is in balance spoiled seed 1110.
Left: in seed 133 a stuck car passes the envelope by itself, and is reported. The guard then has the battery give 5 kW that its bid could not offer.

**Test.** `WITH_MODES` in `tests/devices/test_whole_houses.py`. Seed 133 is expected to fail.
