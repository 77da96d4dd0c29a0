# N833: periods with seconds, with hours alone or of several hours were read as offsets

Status: fixed

**Found by** an independent test of events and pay, on real processes.

**How it showed.** With `17:00:00-18:00:00`, no hour of the forecast had the file's price.

**Cause.** Only `HH:MM-HH:MM` of up to an hour was known, and any offset was accepted.

**Fix.** Those spellings are read, and so are periods of any length that follow each other. An offset beyond twelve hours west, or a third western one in a column, is refused.

**Test.** `test_periods_of_any_spelling_and_length_are_read_by_their_starts`.
