# N691: browser tests read one part of a page after waiting for another

- **Found by:** repeated runs of CI. `test_an_operator_meets_a_spike_acknowledges_it_acts_and_looks_back` failed in 2 of 70.
- **Cause:** it waited for the history's caption, and then read a chart. The page fetches the charts' library apart from the rest, on
  purpose, so the caption can come first. The page was right.
- **To make it fail:** block `*plotly*` until the caption is there. The test now always does that.
- **Fix:** every read in `tests/console/test_page.py` waits for its own text or count, through `Screen`. The same values are asked for.
- **Elsewhere:** clicks and typing on all three pages share `click` and `fill_in`, which wait for the element and survive a redraw.
  Commands whose exit code was dropped use `output_of`, and two checks that a word is absent now need a good answer.
