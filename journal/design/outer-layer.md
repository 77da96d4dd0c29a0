# How the outer layer skips what it does not know

[The five rules](rolls-and-the-outer-layer.md#the-outer-layer) were fixed first. This page is about building them.

## The problem

In a trial of a half-done upgrade, the market wrote nothing from when a quarter of the nodes had upgraded until three quarters had. `status` said that all hosts were up.
Every frame carried one version, and every message refused a field too many. The package had said 0.2.0 for seven protocols.

## Frames

| option | result |
|---|---|
| Read the number and the tag first, then decode | It passes over every frame twice. Not built |
| Small integers as tags | About 6 bytes less a frame. But journals hold announcements by name, and a name makes a capture readable. Not built |
| **Decode as before, and look at the number and tag only if that fails** | An `Acted` took 0.80, 0.85 and 1.00 µs to decode before, and 1.13, 0.93 and 1.44 after, in turn on a busy machine. An unknown frame costs 3 to 4 µs, and one of 500,000 empty arrays 2 to 4 ms, with nothing built |

A field too many had been refused because nothing counted its bytes. That matters only where a `memoryview` keeps the frame alive. So the messages of a pass still refuse one, and no outer message has such a field.
A skipped frame is charged its CPU time and no fine, so a flood of them is cut off as flooding.

## A wrong guess: that dropping `forbid_unknown_fields` was all

Five more things would each have stopped a fleet.

| what | what it would have done | cure |
|---|---|---|
| `Orders` and `CellStates` hold tagged requests and replies | One new kind for one cell spoils the message for all of a concentrator's cells, with their records | `system/later_additions.py` |
| A renewal's answer and the charter hold a `Timetable`, which refuses unknown keys since configs use it too. The charter and the roll hold six named tuples, which refuse a further item | One new key, and no old home can renew or take a directory. The charter's case showed only when its shape was pinned | the same |
| The beacon was a named tuple | An old home stops noticing a lossy route | It is a struct |
| A handshake's certificate ran to the packet's end | Nothing could ever be added | DER gives its own length, so more may follow, under the signature. The bytes are as at 2374d0c, so a forgotten box can still connect, and is counted as `other_version` |
| The console looked up each complaint's sentence | `KeyError` on a new word | It shows the word |

`later_additions` runs only after msgspec has refused a value. It walks the bytes by their type, drops what is unknown, and decodes again. Orders for 100 cells take 0.1 ms, and 5 to 9 ms with an unknown request.
A host's frames never get it. The other option was `msgspec.Raw` in each such field, decoded where it is used. That has no slow path, but each new nested field must remember it, and each sender must encode by hand.

A word is at most 64 letters, digits and `_.+-`. Any host can now put one before the operator, so it must not hold a sentence or an escape code. Releases beyond the eight commonest count as `other`, or hosts could make a metric's labels without end.
Counting 3,000 hellos took 1.9 ms, and 0.6 ms once equal ones were grouped. It runs once a second for each cell.

## Records

The first plan was that a header with a new field has version 7, and that an old reader takes the fields that it knows. That breaks going back: versions never fall along a chain, so an old leader could not follow such a record.
So a header gains fields and stays at version 6. A new version now means that an old home must not act. A later release must leave a new field off where it is absent, so that old records keep their hashes. The maps and arrays within a header don't grow.

**The auditor is the one reader that does not skip.** If it signed a field that it can't check, an operator could put a false value there for newer homes to believe, or one of the wrong type, which no newer node could then parse.
So a release that adds a field must also add, to `Term`, that its auditor knows the field, and write it only then. That can wait, since `Term` can gain fields.

## Sitting out

The cell invites a host only if its hello names the roll's protocol, so such a host costs no wait and gets no complaint. The device checks the roll too, so an operator can't hold it to an older pass.
A server that does not speak its cell's protocol invites nobody, and the console names it.

## What was seen

- In the simulator, 120 homes on 24 hosts and all servers went to a later release in random order and back, a quarter in each interval, under the standard faults. Three seeds had no stale interval. That release adds a field to every struct, and sends two unknown frames with each message.
- 600 homes and 10 generators ran on their own connections in three cells, on three cores of a busy machine, under the standard faults. Half of the homes, a coordinator, a concentrator and the auditor added fields and unknown frames.
  All six intervals were fresh, `hushgrid check` found every promise kept, no frame was malformed and nobody was cut off. `status` said 305 on each release.
- The golden test failed on each of six changes that were not additions, or not safe ones then, and passed a new field with a default. One of the six, a longer named tuple, has since been made safe.

## Not done

[A later page](self-updating-boxes.md) has the release that speaks two passes. Servers don't report their releases.
