# K5. A thief can fork the ledger after the auditor's log is lost

Status: partly fixed

- **Found by** a reading of the commit's rules.
- **How it showed.** It was not run. A thief of a coordinator's key leaves out the few hosts that a record reached. With an ended key of the auditor too, it plants a history.
- **Cause.** The auditor hears of hosts only through a leader, and took a head under an ended key on the word of hosts that were behind.
- **Fix.** The second way needs most hosts to hold that head, or a record that it merely repeats. See [the design](../design/a-lost-past.md).
- **Test.** `test_hosts_that_are_behind_bear_out_only_a_held_repeat_of_their_own_record`. `test_an_auditor_that_has_lost_its_log_does_not_sign_on_the_word_of_most_hosts` is expected to fail.
- **Left.** The first way, as a trade-off: an auditor that demanded every sampled host would close it in a small fleet. The auditor gets the same messages from that thief as from an honest leader with a few dead hosts, and must serve that one, or its one lost disk would stop the market. `test_the_loss_of_the_log_alone_waits_for_no_dead_host` is that case.
