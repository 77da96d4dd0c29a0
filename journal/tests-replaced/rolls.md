# Tests changed with the directory by cell

None was deleted.

| old test | the promise that it guarded | the test that guards it now |
|---|---|---|
| `transport/test_membership.py::test_two_million_agents_on_ten_thousand_hosts_fit_a_small_directory`, under 500 kB with no exchange keys | Agents on large hosts take little room, and every field comes back | The same test. A bundle always has keys, so it allows 300 kB, and 40 bytes a host for those |
| `…::test_a_directory_from_a_later_release_is_not_taken_for_a_forgery` | A later format is named as such | The same test, on a roll. `fleet/test_directory.py` covers the charter and the index |
| `transport/test_enquiry.py::test_the_authority_waits_longer_for_a_large_directory_than_for_a_small_one` | A large offer is not cut off by the usual timeout | The same test, with the same 32 MiB and 5.5 s. The bytes are now a genuine part, which the auditor fetches |
| `ledger/test_outside_verifier.py::test_the_coordinators_signature_is_as_the_page_says` | Keys are where the manual says | The same test, which reads them from the charter |
