# PR2: a viewer was told which homes were away

Status: fixed. Found by an independent test of privacy and roles.

**How it showed.** After a power cut, `coordinator_blocked` said which hosts it waited for, in the health, the stream and the history of alarms.

**Cause.** The words of eight problems were hidden, and all others were passed on.

**Fix.** A viewer gets the words only of problems that are listed as naming no home. So a new problem is hidden until someone has looked at it.

**Test.** `test_a_viewer_gets_the_words_only_of_problems_that_are_known_to_name_no_home` in `tests/console/test_diagnosis.py`.

**Cost.** None.
