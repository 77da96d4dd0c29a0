# Tests changed by the review of the proof

None was deleted. These now expect something else.

| old test | the promise that it guarded | the test that guards it now |
|---|---|---|
| `proof/test_honest_bids.py::test_the_format_is_the_same_on_every_machine` | A proof's bytes are the same everywhere | The same test, with the digests of the new transcript. The second verifier accepted both proofs |
| `proof/test_false_proofs.py::test_no_member_counts_twice_or_without_a_proof` | No member counts twice, or without a proof | The same test, which expects `Rejected` in place of `ValueError` |
| the cases on 4,087 prices and 4,096 roots | A ladder that is too long is refused | The same cases, at 8,187 and 16,384 |
