# N855: a restart on trial undid a choice

Status: fixed

**Found by.** An independent test of upgrades, on real processes.

**How it showed.** A box on trial fell back to 0.3.0, and its owner chose a reserve of 80%. At the next try the reserve was 50%, and the home was paused.

**Cause.** Release 0.3.0 writes no number, so its file was taken for an old backup.

**Fix.** The `data_dir` keeps the number of the latest save in a file that 0.3.0 leaves alone. A file with no number is the newest if that number is, if it was written
later, and if it is not the one that this release took over. A still older file that is copied in by hand, with a new date, is taken too.

**Test.** `test_a_choice_under_the_last_release_stands_after_going_back_to_it_but_a_backup_does_not` in `tests/devices/test_lasting_choices.py`.
