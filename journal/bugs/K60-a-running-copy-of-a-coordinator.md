# K60. A running copy of a coordinator made every interval stale

Status: fixed

- **Found by** the outside check's lane `twin`.
- **How it showed.** Both copies logged `the auditor has ended its term`, without end.
- **Cause.** A new link replaced the old one at the auditor, which ended the term. At the brokers, each copy reset the other's sessions.
- **Fix.** The auditor keeps a link that was used within a term's 2 s, and tells a second caller with that certificate so. That one lets go of its hosts and servers until it is let in. It does not exit, since a service manager would start it again, and two replicas could each end another copy.
- **Test.** `test_a_running_copy_of_the_coordinator_stands_back_until_the_first_has_gone`.
- **Left.** A copy disturbs sessions for a moment as it starts. A link that breaks at one end only takes up to 2 s longer to replace.
