# W13: an old setpoint stayed marked fresh

Status: fixed

**How it showed.** For ever, if equipment raised anything but `OSError`; for a period after one failed write; while the disk was full; and after a power cut.
Writing the tests showed three more: records that the leader never called the newest, a journal that could not be read, and a host that died before acting and came back too late.

**Cause.** The host told its equipment once, and only if all else had gone well. It counted a record as told when it had only been saved. `setpoints.csv` was not synced.

**Fix.** Setpoints are offered twice a second until the equipment takes them or newer ones come, and as stale once their time is over. They are saved only then, so after a crash the
record is sent again. No error in reading the bids or the journal keeps them from being offered. A hold is due by the newest record that was given to the devices.
The file gateway syncs its file, and removes the old one if it can't write the new.

MQTT, OCPP and SunSpec needed no change: a household turns a command stale by its own timer, every command lapses, and each adapter sends it again after a lost link.

**Test.** `tests/findings/test_w13_old_setpoints_called_fresh.py`, and the outside check's lanes `hold_full_disk` and `hold_power_cut`.

**What remains.** A host that is down, a read-only disk or an `act` that never returns can't replace a row, so a gateway must check `interval`.

**Cost.** Two more fsyncs an interval at a file gateway, one of them before the rows appear. After a failed write there may be no file for a moment.
