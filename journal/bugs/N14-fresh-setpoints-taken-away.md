# N14: a host on an old disk took away the fresh setpoints that it had given

Status: fixed by [new rules for what devices are told](../design/what-devices-are-told.md). The rest is what came before.

**How it showed.** The outside check, seed 4177: `storm_commit` was 8.8 kW short of 58 in interval 20, and `storm_grid` 61 of 428 in interval 48. In the first, a host wrote 25 fresh rows 0.2 s after the gate,
and its disk was put back at 1.8 s. At 3.6 s it replaced them with one row, its generator's. Its ten homes had no setpoint for the rest of the interval. The judge was right.

**Cause.** The host knew what it had told only from its journal. It was sent the record again, could work out only [its generator's line](W16-old-and-lost-disks.md), and new setpoints replace all earlier ones.

**Fix.** `services/host/last_told.py`. A host keeps a note of its last setpoints in a folder that is held in memory. After a boot it reads `setpoints.csv` back, or asks its equipment's `told`.
Whatever is newer than the journal outranks it. Rows are fresh again only under the hash of the very record that the leader calls the newest, and in time. Holds begin from them, and no hold is due for an interval whose record they show.

**Test.** `tests/services/host/test_last_told.py`.

**Not chosen.** Telling nothing: a host that had not acted would leave older rows marked fresh. Reading the bids again: nothing shows that they are the ones that were cleared.

**What remains.** After a boot, with the gateway's folder lost too or equipment that can't say, the homes' bids and setpoints exist nowhere. The next record names them in `not_acted`. A test that is expected to fail shows it.

**Cost.** Two writes to memory for each call of `act`, of 29 bytes a device. The note stays until the next boot. A home's unit has a `RuntimeDirectory`.

An independent attack found [N92](N92-note-lost-or-too-old.md) and [N93](N93-setpoints-of-another-chain.md). By reading: another user can neither read nor plant a note, but can deny one by making the folder in `/dev/shm` first; a full folder only costs the note; emulated homes keep none.
A `setpoints.csv` that is forged with care is believed, but only the gateway can write it, and that moves the devices anyway.

**No fix is left to try on the host.** A setpoint follows from the record and the bid. The record has no home's bid or setpoint, and no other node may know them (B8, D28). In what remains, every copy that the host's side had is gone.
Bids that are read again may differ, and would give setpoints that are marked fresh and wrong. Only one more copy helps, and the gateway's folder on another disk, or `told`, is that copy.
An encrypted copy at another node would be one too. That is a new service, and was not tried. Promise 3 and D13 allow this loss: a lost disk costs that node's part.
