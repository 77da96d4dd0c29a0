# Z1: a second phone undid a choice

Status: fixed

**Found by.** An independent test of the home's page, in a browser on a running deployment.

**How it showed.** Saving Warmest put back the Coolest that the phone had last shown.

**Cause.** The form sent every field.

**Fix.** Each field comes with the text that it showed, and only edited ones count, with or without scripts. A field that is not being edited is refreshed.

**Test.** `saves_a_field_on_each_of_two_phones` in `tests/pages/test_owners_choices.py`.
