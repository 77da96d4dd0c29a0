# Review of changed tests: a home's limits, choices and page

The diffs were read. The tests were not run.

| test | change | verdict |
|---|---|---|
| `test_a_home_over_its_rating_runs_on_its_own_defaults_until_it_is_within_it` | 16 kW in place of 8 | As strict for the new rule. docs/home.md still says that a home whose devices could exceed its rating is left out |
| `test_sunspec.py`, `test_charger_quirks.py`, `test_field_reports.py` | Names have moved | As strict |
| `simulated_home.py`, `owner.py`, `support.py` | New options | As strict |
| `site.py` | Sends prices again after a 424 | No assertion is eased, but the loop has no bound |
| `test_a_lasting_gap_between_the_ledger_and_the_house_is_reported` (new since the release) | Later given five intervals in place of four, and a note now counts as a report | Weaker than as first written: one good interval of four passes it. Neither change is in homes.md |
