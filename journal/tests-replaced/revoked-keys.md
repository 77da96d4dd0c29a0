# Tests of revoked keys

| test | what it guarded | now |
|---|---|---|
| `test_the_token_of_a_forgotten_certificate_is_revoked_with_its_node`, an expected failure | A forgotten token ends with its node. It looked for the serial number in the directory | Tokens end by date, so it has a real broker refuse that token and keep its successor, for a host and a server |
| The four tests of the one-day rule | New members don't start on an old list | They are back, unchanged but for names |
| `test_the_replicas_key_does_not_pass_for_a_remote_workers`, an expected failure | It compared two certificates | It stands at a worker's address with the replica's key, and must be sent nothing |
| `test_one_that_floods_only_hosts_is_named_too`, an expected failure | `status` names the flooder an interval after one host has cut it off | Two hosts must accuse it, so it waits for `status`, as its sibling does |
| `with_a_batch`, in `test_new_homes.py` | A batch costs no interval | The batch is a cohort of its own, as the authority makes it. The old market had a true surplus once 200 of its homes were down, so it has another |
| `test_the_enrolment_service_answers_no_revoked_coordinator` | The service ignores it from the moment of `revoke` | That was wrong: it then never learnt of its revocation. It is ignored once that is in force. An independent review called this row and that of the flood eased |
