# U7: one account in two spellings became two

Status: fixed

**Found by** an independent test with inputs from public reports.

**How it showed.** `12345678` and `1.2345678E7` each got an invitation. So did two Unicode forms of one name.

**Cause.** Only an exponent with a plus sign was noticed.

**Fix.** An exponent that has cost no digit is written out, and any other is refused as rounded. Accents are composed. An account
that 0.3.0 entered is still found by its own spelling, since its invitations' numbers depend on that.

**Test.** `test_one_account_in_two_spellings_is_one_account` in `tests/authority/test_accounts.py`.
