# RP9: a restore or a copy by root stopped a unit

Status: fixed

**Found by** an independent test with inputs from public reports.

**How it showed.** `ledger restore` as root left a ledger that the coordinator could not write. A token that root had copied could not be read.

**Cause.** systemd mends owners only if the top folder is another user's.

**Fix.** Each unit first takes over root's files in its folder, without following links. Other users' files stay, since a gateway writes a host's bids. This was run in a rig that does what a unit says, and not under systemd.

**Test.** `tests/authority/test_inventory.py`: `test_each_unit_takes_over_what_root_has_put_in_its_folder`.

**Cost.** One walk of the folder at each start. A private file that root copies to a running node still needs a restart, or `rsync --chown`.
