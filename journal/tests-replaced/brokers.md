# Tests replaced: the proof's keys, and brokers

| old test | the promise | guarded now by |
|---|---|---|
| the `is_key` lines of `test_a_key_that_anybody_could_sign_for_is_refused` | a point of small order is no member's key | `tests/proof/test_keys.py::test_what_is_no_key_gives_none`. The old test still holds both verifiers to it |
| the two digests of `test_the_format_is_the_same_on_every_machine` | every machine makes the same proof | the same test. Its secret now gives another key, so the digests are new |
| the cases of `native.draw_scalar`, which is gone | 64 bytes are reduced rightly modulo `q` | the same cases, through `native.draw_row` |
