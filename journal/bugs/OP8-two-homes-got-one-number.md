# OP8: two homes held good certificates for one host

Status: fixed

**Found by** an independent test of the board's tools.

**How it showed.** A restore forgot 66 joins. The last two were not revoked, and once other homes had their numbers, the brokers and the coordinator accepted both.

**Cause.** `recover` revoked the next 64 numbers by date, and nothing holds the service to 64 joins an interval.

**Fix.** The charter and the guards' pages have `revoked_hosts`: one date for every host from a number on. Every `recover` adds one. A date for each later host in its roll would have needed no new field, but would have grown with the fleet at every broker.

**Test.** `tests/authority/test_restored_register.py`: `test_however_many_joins_are_forgotten_none_passes_for_a_later_one`.

**Cost.** Servers and brokers of 0.4.0 don't know the field, so finish the upgrade before you rely on a restore.
