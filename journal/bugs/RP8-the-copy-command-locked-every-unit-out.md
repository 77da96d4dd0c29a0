# RP8: the printed copy command locked every unit out

Status: fixed

**Found by** an independent test with inputs from public reports.

**How it showed.** With the umask 027, `rsync -p` gave `/var/lib/hushgrid` the mode 750, and no unit's user could enter its folder.

**Cause.** A machine's folder was made by the umask.

**Fix.** It always has the mode 755. Keys have modes of their own.

**Test.** `tests/authority/test_inventory.py`: `test_every_units_user_can_enter_a_copy_of_a_machines_folder_whatever_the_umask`.

**Cost.** None.
