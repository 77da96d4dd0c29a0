# N73: an operator can choose rows with true receipts so that they forge a total

Status: open

**How it showed.** An altered leader, with nobody's key, asked 2,176 homes for their masked inputs. In seconds, a generalised birthday search found sets of them whose two canaries add up to zero.
It gave one such set as the correction. The auditor found every receipt true, and every device agreed with a price of about 700.

**Cause.** Receipts show that the rows are real, but not that they are the right ones. That rests on the canaries, and a tree's two are only 128 bits, which the operator sees.

**What shows.** The forged totals are absurd: billions of kW. A limit on them was set aside, since a longer search meets that too, and a large fleet has the rows for it.

**Left to try.** None has been built. Each home could put a keyed copy of its input, under a pad, into the sum itself. The auditor would then check the total against the set, and need no receipts. That doubles every row.

**Test.** `tests/findings/test_n73_a_false_choice_of_rows.py` is expected to fail.
