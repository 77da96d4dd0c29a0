# Boxes that update themselves, and cells that switch

[The outer layer](outer-layer.md) lets two releases talk. This page is about getting a release into the homes, and out again. [The manual](../../docs/upgrades.md) has the commands.

## The problem

Nothing updated a box, and no command changed a roll's protocol. In a trial of a half-done upgrade, the market wrote nothing from when a quarter of the nodes had upgraded until three quarters had.
An updater is also the shortest way round every promise of privacy, since whoever signs software can read every home.

## What carries a release

| option | result |
|---|---|
| apt, with phased updates | It does not go back by itself, and needs root. Not built |
| RAUC, or another A/B system image | It is for makers of whole boxes, and our boxes are their owners'. Not built |
| Wheels through the brokers | A release is 30 MB, and a home's budget there is sized for bids. Not built |
| `pip install` at the box, from an index | The libraries would come from a party that the board has not signed for. Not built |
| **Every wheel signed by TUF, on any web server** | A prototype gave 8, 44 and 0 of 200 boxes the new release at shares of 5%, 25% and 0%. As built, a real release is 30 MB to fetch and 104 MB on disk, and was fetched and installed over loopback in 5 s on a busy machine |

`installer` unpacks the wheels, so a box needs neither pip nor a compiler, and resolves nothing.

## Who signs

TUF usually gives its timestamp to an online key, so that a hidden update shows within a day. That would be one more service for the board, or a key for the operator.
So the board's keys fill all four roles, and a plan lasts 30 days. The price is that a web server can hide a newer plan for that long. An expired plan stops no box.

The first keys must reach boxes that joined earlier, with no file copied, so their hash is in the charter. But the charter's key is online, in the enrolment service.
So a box believes the hash once, and then follows only TUF's own changes of keys.

python-tuf does not sync its files. With them emptied, as after a power cut, nothing of its own stands against a replayed plan. So the box keeps the newest plan's number itself.

## When a box goes back

| option | why not |
|---|---|
| The new release decides | A release that hangs decides nothing |
| The updater reads the host's journal | It may be many releases older than that journal |
| Stale intervals don't count against a release | A broken release that reaches a quarter of the homes makes every interval stale, and would never be given up |
| Save the new release as the one to start, and undo that on failure | One that brings the box down would start for ever |

So the original installation supervises, and the host writes a line down a pipe for each record. The box always starts on its settled release, as a boot loader does.
A line that fails during a trial sends a good release back too, so it is tried again daily. The updater never replaces itself: a fault in it needs the owner.

Four broken releases were given to a real box, at a period of 6 s. One that can't load, and one that exits, cost no interval. One that can't prove cost three, and one that hangs cost four.

A test cuts the power before each sync, rename and removal of two updates. That gave 189 different disks. Each started on a whole release, and finished its update.
The test failed without the sync before the mark, and without removing the mark first.

## Wrong guesses

- **That a host which followed a record had taken part.** A host that joins a pass and is then left out still counts as following. So a release that could not prove passed its trial and stayed. The report now looks at the record's own list.
- **That a cell is ready when its hosts are.** A leader that is too old for cell 0 loses the generators. A cell's server now reports its protocols too, and the authority asks the auditor.

## The second release

The product has one pass. The tests' next release is this source with two files appended to. It speaks both, and in the new one every mask and proof is bound to another context. Its frames are as before.
A control shows that the difference is real. With 200 homes that only claimed to speak the new pass, the first cell to switch was left out whole. From three cells on every interval was stale, until all were switched back.

## At 2,500 homes

`python -m benchmarks.field.upgrade` has 2,500 homes in five cells and 17 servers, under the standard faults, for 24 intervals of 45 s. Each of its 37 processes is restarted twice.
An emulator of 125 homes is one box. It fetches and installs with the box's own code, but the script restarts it, so trials are shown only by the tests.
Each run had six cores of a 32-core machine, at low priority, while other work held the load average at about 40 to 90.

| run | stale | fewest homes | slowest commit | `hushgrid check` |
|---|---|---|---|---|
| e793cda2 | 0 | 2,433 | 28 s | Promise 5 broken in interval 7: 38 homes that were up were left out |
| 2a13f640 | 0 | 2,296 | 34 s | The same, with 156 |
| 2a8c6c78, before its last rebase | 0 | 2,437 | 7 s | Every promise kept |

The first miss was put down to the busy machine. But both came at the switch of the first cell. That added the protocol to the charter, so all 2,500 homes adopted a directory 9 s before a gate, and the emulators fell seconds behind.
No node ever checked the charter's list, so since 2a8c6c78 a switch changes only its cells' rolls. Any other change of charter still costs every home that work at once.
