# Tests moved with the authority

None was deleted or weakened. Only their imports and opening lines changed, and `newest_certificates()` is now `issued.newest()`.

| old test | the promise that it guarded | the test that guards it now, in `authority/` |
|---|---|---|
| `cli/test_{enroll,join,growth,authoritys_clock,newest_certificate}.py`, `fleet/test_cells.py` | Enrolment, joining, renewal, cells and old directories | The same names |
| `findings/test_w10_restored_authority.py` | A restored authority signs nothing until it has recovered | `test_recovery.py` |
| `findings/test_n190_n194_what_a_restored_authority_forgot.py` | What was certified since a backup can be revoked | `test_recovery_of_forgotten_keys.py` |
| `findings/test_n191_a_change_that_was_cut_short.py` | A change that was cut short is finished | `test_unfinished.py` |
| `findings/test_n390_n391_a_wrong_clock_and_repeated_options.py` | A wrong clock spoils no revocation | `test_revocation_dates.py` |
| `findings/test_n52_n53_the_boards_answers_stand.py` | The board's answers to a home stand | `test_answers.py` |
| `findings/test_w3_damaged_keys.py` | A flipped bit is never believed | `test_damaged_files.py` |
| `findings/test_f7_no_command_overwrites_a_key.py` | No command replaces a key | `test_no_key_is_overwritten.py` |
| `findings/test_h3_revocations_take_effect.py` | A reported revocation is in force | `test_revocations.py` |
