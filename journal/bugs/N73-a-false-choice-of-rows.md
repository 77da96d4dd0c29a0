# N73: an operator can choose rows with true receipts so that they forge a total

Status: fixed

**How it showed.** An altered leader, with nobody's key, asked 2,176 homes for their masked inputs. In seconds, a generalised birthday search found sets of them whose two canaries add up to zero.
It gave one such set as the correction. The auditor found every receipt true, and every device agreed with a price of about 700.

**Cause.** Receipts show that the rows are real, but not that they are the right ones. That rests on the canaries, and a tree's two are only 128 bits, which the operator sees.

**Fix.** One more column, the hidden canary. An agent's input there is its seal, which the operator is never told. Every row that a host shows the operator has a pad there, from its seal key and the row's name, and receipts cover the padded value.
The auditor takes the named rows' pads and the exact set's seals off that column's term. A device's hidden canary then comes to zero only if its ratio and the correction hold each participant once. Otherwise it says that it can't tell.
The operator has nothing to search on, and one record an interval. In cells the readers' signed rows pass through it, so they are padded and named too.
In gossip a device allows its own error bound, but never over 2³⁴, since a false choice also widens that bound. Seals are about 2⁵², so by reckoning a guess passes about once in 2¹⁷ there, and once in 2⁵² in a tree.

**Set aside, by reasoning.** A limit on the totals, or more public canaries: a longer search meets those. Having the auditor check the names: it can't know of a row that was left out.

**Test.** `tests/findings/test_n73_a_false_choice_of_rows.py`, whose receipts must now pass, and `tests/consensus/test_receipts.py`. The search was run only against a tree in one cell.

**Cost.** One more column in every row, and one more number in `ratio_terms`. The protocol's version rose. The auditor sets up a key once more for each host that handed in a row.
A host can spoil the column unnamed, and leave devices unable to tell: [N72](N72-a-false-receipt.md).
