# K3. Whoever could write to the store could replace the history just after an upgrade

- **Found by** an independent attempt to fork the ledger.
- **How it showed.** An honest leader committed records on a made-up chain of version 5.
- **Cause.** A host that was behind vouched for any longer chain, even one whose head nobody had signed.
- **Fix.** Such a head lasts for one term, and only hosts that hold it bear it out. See [the design](../design/commit.md#a-head-that-nobody-has-signed).
- **Test.** `test_no_record_follows_a_forged_head_just_after_an_upgrade`.
