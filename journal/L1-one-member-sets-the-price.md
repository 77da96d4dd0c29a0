# L1: one member that alters its software can set the price

Status: open

**How it showed.** One altered home added 5 GW below a price of its choice, and took it off above. Every record was fresh at that price, and nothing warned.

**Cause.** Only a home's own host holds its bid to its rating. Everyone else sees the input under masks and a seal. The liar's canaries are true, and it makes [a checksum](H12-damage-that-spares-the-canaries.md) to match.

**Fix.** None has been built. It needs a proof, or an opening, that bounds each home's input. An opening tells the operator something of each home, so it needs a limit from the auditor, and must be attacked before it ships.

**Test.** `test_an_altered_home_moves_the_price_no_further_than_its_rating_allows`, in `tests/findings/test_h12_damaged_columns.py`, is expected to fail.

**A generator's row.** A generator's host can also hand in a false row, with a checksum to match. The price stays right, but the record misstated that generator and `homes_kw` by any amount.
The leader now holds each generator's line to its rating, and logs one that claims more (`test_a_false_row_for_a_generator_counts_only_up_to_its_rating_and_it_is_named`).
The row is read only after the exact opening, so to refuse it would let one member stop the market. To count the row itself in the total would not do either: its host could take as much off what it passes on.
Within the rating, or with none, the lie stays: the totals are the same as if the generator gave that much more, and the homes drew it.
`test_a_false_row_for_a_generator_does_not_change_the_homes_total`, in `tests/findings/test_h7_h8_one_member.py`, is expected to fail.
