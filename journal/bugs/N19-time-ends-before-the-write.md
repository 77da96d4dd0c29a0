# N19: rows whose time ended just before their writing began still appeared as fresh

Status: fixed

**How it showed.** In an attack on [N18](N18-slow-disk-fresh-too-late.md)'s fix, with a made-up clock. It was not seen in a real run.

**Cause.** The gateway's last look applied only if the rows were still in time once it had prepared them. If their time ended between the host's look and that one, they went out as fresh, however slow the disk.

**Fix.** The gateway goes by `acted_at`, which the host sets as it judges them.

**Test.** `test_n19_...` in `tests/services/test_file_gateway.py`, which failed before.

**Cost.** As N18's.
