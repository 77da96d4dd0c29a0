# Modes: the ledger stays off beside a battery with modes and another source

Status: open

**Found by.** The test of random houses, on 180 new seeds.

**How it showed.** In five simulated houses the ledger stayed 0.9 to 5 kW off. Each had a battery with modes, and a second battery or a generator.

**Cause.** Such a battery keeps the meter at zero, so the meter no longer shows the rest of the house. In seed 52 that was taken for 1.4 kW, and was 4.7. The others were not traced to the end.

**Fix.** A second battery no longer gives way to what one with modes supplies, which mended one of the five. Keeping it out of `normal` while another battery gives made
the gap of seed 52 shrink from 3.9 to 0.5 kW in three intervals, and mended none, so it was not kept.

**Test.** Seed 96 of `test_a_lasting_gap_between_the_ledger_and_the_house_is_reported`, in `tests/devices/test_whole_houses.py`. Three others are expected to fail.
