# N13: a home that had been silent for an hour bid a known figure, and counted as cover

Status: fixed

**How it showed.** An hour after its meter's last reading, a home bid `fallback_kw`, usually 0, and still counted among the homes that hide each other in a total.

**Cause.** It sat out only until its first reading.

**Fix.** It takes part only while its meter, or with none some device, has a power that is not the fallback. A generator, which hides nobody, goes on as before.

**Test.** `tests/devices/test_household.py`: `silent_for_an_hour`.

**Cost.** A home whose meter has been dead for an hour runs on its defaults, even if its other devices work, and the operator sees that it is absent.

An independent attack silenced a real home's meter, and made it send `nan`, with the hour cut to 6 s. The home sat out and rejoined each time.
