# A thin uplink, a slow disk and a forgetful router

> **Superseded in part** by [timing-cases.md](timing-cases.md). One timing rule has replaced the allowances.

Promise 5 says that no healthy home is left out again and again. A wait that is too tight breaks it in the worst way, because it
leaves out the same homes every time. Before the lean pass, a home with a 2 Mbit/s uplink never took part in a fleet under 5,000.

A host of one home has about 3.1 s for its first reply in a pass, and 1.1 s for each later one, or more if it [has rows to send](../bugs/N172-thin-line-in-the-recovery.md) ([the timing rule](../../docs/waiting.md)).

| home | what it needs | what makes it fit |
|---|---|---|
| 0.5 Mbit/s uplink | Under 1,000 homes the ladder is the whole grid, so a row is 15 kB, or 0.25 s. Six secret messages take 1.5 s | One secret message an edge, and the 2 s that a single home gets for its first reply |
| 1.5 s for an fsync | Its bid, and a note of the pass, must be on disk before that reply | One fsync for both: see below |
| a router that forgets a connection after 60 s | Some traffic in each minute | The leader's [beacon](useless-brokers.md), every 5 s |

## One fsync for a save

| option | fsyncs from the gate to the first reply | |
|---|---|---|
| a new file for the bids and another for the note, each renamed into place | 4, or 6 s | what we had. A new file needs one for its contents and one for its name |
| one new file for both | 2, or 3 s | no margin |
| one log that is appended to | 1 | not tried. Old entries would need compacting, and damage could not be set aside a file at a time |
| **one file for both, made ahead of time** | 1, or 1.5 s | chosen |

The journal keeps 64 empty files, the *drafts*, whose names are already on disk. A save fills the next, syncs it, and gives it its names by hard links.
A power loss may undo those links, so a host that starts reads the used drafts and makes them again. The host waits 0.75 s after the gate for a pass,
so that the bids can share its save. If none comes, it saves them alone.

New drafts take about ten fsyncs, once in a dozen intervals, just after a record. With 1.5 s for each, the period must be over 25 s or so:
with a period of 10 s, the slow home missed two intervals of 24.

`tests/services/test_power_loss.py` crashes the journal at random, and at every fsync looks at what a power loss would leave. A review of the first version found two faults:

- **Bids that had been set aside could come back** after a power loss, from their draft, because neither move was synced. They may have been read by a wrong clock.
- **A host that could not make its links again,** as on a full disk, logged that and started from an older state. It now refuses to start.

The price is that a bid and its first note are one file, so damage takes both. The host then has no setpoint for that interval, as promise 3 allows.

## Measured

    python -m benchmarks.field.hard_homes out/hard
    python -m benchmarks.field.hard_homes out/hard-2 --homes 60 --period-s 30 --intervals 28 --start-s 45 --forgets-after-s 20

A deployment made by `hushgrid init` and `enroll`, with two brokers and a process for each home, at c972297 (not in the repository) for the first run and ee6c153 (not in the repository) for the second ([raw runs](../../benchmarks/results/hard-homes.jsonl)).
The second run is long enough for new drafts to be made twice. Every interval was fresh in one pass, no home was left out, and none of the three had to connect again.
The machine was shared: the first had 8 cores at a load of 5 to 56, and the second 32 at up to 94, and waits grow with load. Times are from the gate until the home had acted.

| homes | period | intervals | thin uplink | slow disk | forgetful router |
|---|---|---|---|---|---|
| 200 | 300 s | 6 | 2.8 to 4.4 s | 4.2 to 5.8 s | 2.8 to 4.1 s |
| 60 | 30 s | 28 | 2.3 to 3.5 s | 3.8 to 5.0 s | 2.3 to 3.5 s |

## What is left

The thin home's secret messages reach some neighbours too late, so those edges are void, and it hands its mass to the leader itself. That is two rows. Receipts have since made them
half as large again, which led to [N172](../bugs/N172-thin-line-in-the-recovery.md). It also sends that reply several times, because
it is asked again while the first is still on its way: 190 to 250 kB an interval before receipts, and up to 400 kB with them, where other homes send 125.
