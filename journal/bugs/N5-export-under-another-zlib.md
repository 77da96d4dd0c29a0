# N5: an export could not be verified or restored under another zlib

Status: fixed

**How it showed.** With a `zlib.compress` that packs differently, as zlib-ng's does, `ledger verify` of a sound `.jsonl` export exited 1.

**Cause.** A record with no `lists_root` hashes its two lists of agents as compressed bytes. The export held only the lists, so
the reader compressed them again.

**Fix.** Each such line also has the compressed bytes, as `packed_left_out` and `packed_not_acted`. The reader hashes those, and
checks that they unpack to the lists.

**Test.** `tests/ledger/test_command.py`: `where_zlib_packs_differently`, which failed before.

**Cost.** Two more fields in a `.jsonl` export. An export of an earlier release does not have the bytes, so it verifies where it
did before, and nowhere else.

An independent review read the change and its test, and found no way round it. It ran no attack of its own.
