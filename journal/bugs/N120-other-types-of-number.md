# N120: bids in other types of number came back from the journal as other bids

Status: fixed

**How it showed.** An independent tester found it on real processes. Custom equipment gave its powers as NumPy's default integers. The host was killed between a pass and its record.
Its homes were scheduled 5 kW, and told 0 kW, marked fresh. With 32-bit floats the host ended in a traceback at its start.

**Cause.** The journal saves each column's bytes, and reads them back as 32-bit integers and 64-bit floats. Nothing checked what the equipment gave.

**Fix.** The host converts each column as it reads the bids. One that is not numbers, has the wrong length, or would change an agent's number is refused by name, and devices hold. The tester's case then gave 5 kW in all four forms.

**Test.** `tests/services/test_custom_equipment.py`, which failed before.

**Cost.** None seen. Columns of the right type are not copied.

An independent tester ran the first case again, which held, and found no way round the fix by reading. The test fails without it.
