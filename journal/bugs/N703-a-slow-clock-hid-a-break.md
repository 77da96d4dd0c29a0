# N703. A replica whose clock was behind signed a second record

- **Found by** an independent test of the fix of K4.
- **How it showed.** As K4, with the sleeper's clock 60 s behind.
- **Cause.** It went by its own clock to say which intervals a break could hide.
- **Fix.** It doubts the end that it finds after any break, whatever the time.
- **Test.** `test_a_replica_whose_clock_is_behind_signs_no_second_record_either`.
