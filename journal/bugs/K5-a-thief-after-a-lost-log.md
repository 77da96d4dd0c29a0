# K5. A thief can fork the ledger after the auditor's log is lost

Status: partly fixed

- **Found by** a reading of the commit's rules.
- **How it showed.** It was not run. A thief of a coordinator's key leaves out the few hosts that a record reached. With an ended key of the auditor too, it plants a history.
- **Cause.** The auditor hears of hosts only through a leader, and took a head under an ended key on the word of hosts that were behind.
- **Fix.** The second way needs most hosts to hold that head, or a record that it merely repeats. See [the design](../design/a-lost-past.md).
- **Test.** `test_hosts_that_are_behind_bear_out_only_a_held_repeat_of_their_own_record`. `test_an_auditor_that_has_lost_its_log_does_not_sign_on_the_word_of_most_hosts` is expected to fail.
- **A narrowing of the first way.** The auditor refused a rival's request for a term without looking at the record in it. While its log is in doubt, it now takes a later genuine head from any coordinator, and ends the thief's term. That helps if the honest leader asks before the thief's record is signed. See `test_a_thief_that_gets_the_term_of_a_lost_log_first_cannot_hide_another_coordinators_record`.
- **Failed attempt.** An auditor whose log lacked the head demanded every sampled host, and so did the leader. The expected failure then passed. Of 250 tests of the commit, the six of `test_the_loss_of_the_log_alone_waits_for_no_dead_host` failed: with any sampled home away, one lost disk stopped the market until an override. It also covered only the sample's 256 hosts, so it was taken out.
- **Why no rule closes it.** A thief that holds the term can have a record signed and show it to nobody. Once the log and the note are lost, every honest node is just as if it had never asked, and the market must go on. It then has two records, and can hand out the first later. Only a second replica remembers.
