# Testing the defences

## The problem

An outside tester removed nine defences at once, from the record's signature check to the journal's `fsync`, and no test failed. Our campaigns run honest software and judge prices
and records. In them nobody forges a record, and a masked input that is shown when it should not be changes no price. The simulator's `skip-the-fsync` bug was caught by 49 of 200 seeds,
which looked like cover, but it patched the simulator's own disk. The real journal never ran there.

## The choice

Each defence has an aimed test, which sees only messages or files, so that it outlives a rewrite of the host. Most also show that the honest case goes through.

| defence | test |
|---|---|
| the record's signature | `tests/protocol/device/test_records.py`, and with real keys `tests/protocol/test_signing.py` |
| the host's chain | `tests/protocol/device/test_records.py` |
| the journal's `fsync` | `tests/services/test_power_loss.py` |
| scouting noise, which seals have since replaced | `tests/protocol/device/test_seals.py` |
| two edges of cover; each check of the roll call | `tests/protocol/device/test_roll_call.py` |
| the recheck after a stall; no open rounds without a masked input; withholding an evicted neighbour's | `tests/protocol/device/test_evictions.py` |

Masks, the roll call, dropout recovery and the certificate have unit tests in `tests/consensus/`, on a pass in memory.

For the `fsync`, the journal could have run in the simulator over a fake file system. That adds an interface to the product, and the real system calls would still be untested. Instead the test
watches `os.fsync` on real files, and rebuilds from those calls what a power loss would leave. The simulator got another bug in its place, in the product.

## How we know

We made 78 mutations, one at a time: each defence, each separate clause of one, and a few in each unit. The first version of the tests caught 74. They missed

- no noise on the size column of a scouting pass;
- a leader that confirms the roll call to a host that it has given up on;
- a group with no route to the reader being taken for an island;
- a masked input being forgotten when the neighbour that handed it in falls silent.

Each now has a test, and all 78 are caught.
