# Tests of revoked keys

| test | what it guarded | now |
|---|---|---|
| `test_the_token_of_a_forgotten_certificate_is_revoked_with_its_node`, an expected failure | A forgotten token ends with its node. It looked for the serial number in the directory | Tokens end by date, so it has a real broker refuse that token and keep its successor, for a host and a server |
| The four tests of the one-day rule | New members don't start on an old list | They are back, unchanged but for names |
| `test_the_replicas_key_does_not_pass_for_a_remote_workers`, an expected failure | It compared two certificates | It stands at a worker's address with the replica's key, and must be sent nothing |
| `test_one_that_floods_only_hosts_is_named_too`, an expected failure | `status` names the flooder an interval after one host has cut it off | It was eased to 90 s, since two hosts had to accuse it. One now suffices, and the test is back unchanged |
| `with_a_batch`, in `test_new_homes.py` | A batch costs no interval | The batch is a cohort of its own, as the authority makes it. The old market had a true surplus once 200 of its homes were down, so it has another |
| `test_the_enrolment_service_answers_no_revoked_coordinator` | The service ignores it from the moment of `revoke` | It was eased, so that the coordinator could learn of its revocation. The bare index now tells it, and the test is back unchanged |
| `test_the_service_goes_on_telling_a_revoked_coordinator_while_the_auditor_trusts_it` | As named | It reads the list of those that are told, which is now apart from those that are answered |
| `test_nor_for_one_whose_partner_is_down`, an expected failure | A revoked coordinator gets no record signed. It asked that the auditor adopt the offer, which would apply changes that must wait | `test_nor_does_it_sign_for_one_whose_partner_is_down_even_after_a_restart` reads the ledger of real processes |
| `test_nor_to_one_that_a_coordinator_does_not_speak`, an expected failure | No switch under an old leader. Its mock let the authority call a coordinator that listens on nothing | `test_nor_to_one_that_a_server_of_the_operators_may_not_speak`, on real processes |
