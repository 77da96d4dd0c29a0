# K23: a fault in memory, as a bid was read, was cleared

Status: partly fixed

**Found by.** A review of the project's own docs and journal.

**How it showed.** One bit was flipped in a parsed agent, device, power or price, and the changed bid took part.

**Cause.** A check covers a file's text. The numbers got their first checksum only after the gateway's reader had returned.

**Fix.** The reader ends by parsing the checked text again, or the bytes of a Parquet file, and compares the bids that take part. If they differ, its agents sit out.
For 50,000 homes of six rows, reading took 1.27, 1.53 and 1.81 s of CPU against 1.08, 1.11 and 1.30, alternately on a busy machine.
Left: a flip in the one copy between that comparison and the host's checksum, and in other equipment, whose values have no earlier form to compare with.

**Test.** `test_a_bit_that_flips_in_memory_once_the_file_is_parsed_is_not_cleared`, in `tests/services/test_damaged_bid_files.py`.
`as_the_equipment_hands_them_over`, in `tests/protocol/lies/test_faulty_memory.py`, is expected to fail.
