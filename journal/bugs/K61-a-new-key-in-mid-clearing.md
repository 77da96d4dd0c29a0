# K61. An auditor that restarted with a new key after the exact opening cost the interval

Status: fixed

- **Found by** a reading of the manual.
- **How it showed.** The interval was stale, as `auditor_refused`.
- **Cause.** A replica kept its older directories, but not the key that they list.
- **Fix.** It keeps the earlier key's exchange and blur secrets for an hour. It can sign nothing with them.
- **Test.** `test_a_pass_can_be_ended_after_a_restart_with_a_new_key`.
