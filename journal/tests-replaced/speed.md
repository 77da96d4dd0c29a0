# Tests replaced by the work on speed

| old test | the promise | what guards it now |
|---|---|---|
| `host/test_clock_jumps.py`: those that struck "in the save" of a record, and `test_suspension.py::..._slept_while_it_was_saved` | A jump or a suspension between a record's arrival and the act leaves the devices stale | The same tests and assertions. The save now follows the act, so they strike in the same job, just before the act (`moments.py`) |
| `proof/test_honest_bids.py`: the cheap prover's cells equal the real one's | The emulators sum what real homes would | The same, with the real prover's dither set to zero. Both are still held to the bound on rounding |
| `transport/test_host_keys.py::test_a_certificate_is_read_once...` | A pass does not check a certificate again | The same. The cache is now the identity's, so the test breaks the function behind it |
