# N933: a console read back no prices just after its start

Status: fixed

**How it showed.** An independent record of clients' requests, on real processes: for 10 to 40 ms after 11 of 12 restarts, `GET /api/prices` gave an empty list.

**Cause.** It served before its first look at the posts.

**Fix.** That of [N932](N932-old-prices-were-read-back.md): the first read looks for itself.

**Test.** `test_a_console_on_an_empty_disk_reads_back_the_auditors_prices`.
