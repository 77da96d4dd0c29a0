# N390: after a revocation by a fast clock, the node could not come back

Status: fixed

**How it showed.** An independent tester, on real processes. The authority's clock was 60 days fast at `revoke auditor-0`. With the clock right again, `renew --new-key` reported success, but every node refused the certificate, and every interval was stale.
With a clock ten years fast, `renew` ended in a traceback. Before [N190](N190-revoke-misses-a-new-key.md)'s second round, the node came back.

**Cause.** A revocation's date never goes back. Later certificates must not be dated before it, and their date was their start, less 30 days.

**Fix.** A certificate starts by the clock alone. If it must count as signed later, its name carries that date, as a `dnQualifier`. Python's `ssl` shows no extensions.
A revocation is now also dated after every certificate that the authority knows of that node. Otherwise one after a fast clock's would miss a forgotten renewal.

**Test.** `n390` in `tests/findings/test_n390_n391_a_wrong_clock_and_repeated_options.py`, which failed before. On real processes the auditor now comes back, and so does a coordinator, through a broker.

**Cost.** Such a certificate is about 20 bytes longer. Until that date comes, the node's certificates can share it, so `--superseded` then goes by serial numbers alone.

An independent review read every use of a certificate's name and date. The tests fail without the fix. It doubted one case, rightly: [N521](N521-a-second-revocation-dated-too-early.md).
