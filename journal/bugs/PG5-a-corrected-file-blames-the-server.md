# A corrected file was blamed on the server

Status: fixed

**Found by** an independent test of the console's page.

**How it showed.** A second upload of a file that had been corrected said that the server did not answer.

**Cause.** A browser can't read a file that has changed since it was chosen, and that failed as the request.

**Fix.** The page reads the file first, and asks for it again if it can't.

**Test.** `tests/pages/test_console_scheduling.py`, in Chromium at 360 px.

**Cost.** Nothing.
