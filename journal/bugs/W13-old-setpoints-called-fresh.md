# W13: an old setpoint stayed marked fresh

Status: fixed

**How it showed.** For ever, if equipment raised anything but `OSError`; for a period after one failed write; while the disk was full; and after a power cut.
Writing the tests showed three more: records that the leader never called the newest, a journal that could not be read, and a host that died before acting and came back too late.

**Cause.** The host told its equipment once, and only if all else had gone well. It counted a record as told when it had only been saved. `setpoints.csv` was not synced.

**Fix.** Setpoints are offered twice a second until the equipment takes them or newer ones come, and as stale once their time is over. They are saved only then, so after a crash the
record is sent again. No error in reading the bids or the journal keeps them from being offered. A hold is due by the newest record that was given to the devices.
The file gateway syncs its file, and removes the old one if it can't write the new.

A household turns a command stale by its own timer, every command lapses, and each adapter sends it again after a lost link.

**Test.** `tests/services/host/test_old_setpoints.py`, and the outside check's lanes `hold_full_disk` and `hold_power_cut`.

**An `act` that hangs** now has its own thread. When newer setpoints come it is ended, so it takes no further step once it wakes. The one step in which it hung can't be called back, and may land late.
So the newest setpoints are told again as soon as it is over. A call that is only slow is left to finish.

**A host that is down** can't replace a row, nor can one with a read-only disk. So each fresh row of `setpoints.csv` carries `fresh_until`, which a gateway must heed.
A host that is stopped marks its setpoints stale, and tells them as fresh again if it is back in time, by [its note](N14-fresh-setpoints-taken-away.md).

**Cost.** Two more fsyncs an interval at a file gateway, one of them before the rows appear. After a failed write there may be no file for a moment.
`setpoints.csv` has a ninth column. A host that is stopped and booted within one interval leaves its rows stale for the rest of it.

**An independent attack** on the adapters found four more, now mended (`test_w13_real_devices.py`, and `no_ordinary_exception`):
- A SunSpec device that refused a write, or a read, was dialled again every 2 s, and each trial of its timeout renewed the old setpoint, without end. It is now handed back before the trial, which costs a moment on its default at each new connection.
- A home that booted with its clock still in the saved setpoint's interval took that up as fresh. It is now fresh only by a note from the same boot, `fresh-until.json`. After a boot it is stale for the rest of the interval, even if the clock is right.
- A home that woke from a pause and dialled its MQTT broker afresh sent its last command as fresh, 9 s after that interval had ended. A new connection now gets it as stale.
- A read of the bids that ended in `CancelledError` or `SystemExit` counted as hanging, and after 16 the host read no more.

A charger built on `ocpp-rpc` that answered a profile with an error, with silence or by hanging up had it again after 21 to 32 s.

An attack on the ending of a call found [N94](N94-ended-call-keeps-a-lock.md).
