# Tests replaced: the proof's keys, and brokers

| old test | the promise | guarded now by |
|---|---|---|
| the `is_key` lines of `test_a_key_that_anybody_could_sign_for_is_refused` | a point of small order is no member's key | `tests/proof/test_keys.py::test_what_is_no_key_gives_none`. The old test still holds both verifiers to it |
| the two digests of `test_the_format_is_the_same_on_every_machine` | every machine makes the same proof | the same test. Its secret now gives another key, so the digests are new |
| the cases of `native.draw_scalar`, which is gone | 64 bytes are reduced rightly modulo `q` | the same cases, through `native.draw_row` |
| `test_a_real_broker_refuses_the_token_of_a_revoked_certificate_and_takes_its_successors` | a broker refuses a revoked token, and takes its successor | `tests/transport/test_revoked_tokens.py`, above all its last test. The server is not restarted. A token's first connection after a start is now closed, and only later ones are refused |
| the `nats.conf` case of `test_a_revocation_that_was_cut_short_is_finished_before_list_shows_it` | a revocation that was cut short still reaches the brokers | the same test's other cases, since brokers now learn of it from the directory |
| one step of `test_a_home_says_why_it_is_not_taking_part` | a revoked home says why it is out | the same step, which now expects the broker's refusal at once |
| the lane `stolen_keys`, in which thieves kept their tokens | nodes refuse a revoked certificate, even if a broker lets it in | the same lane, which hands each thief a good token |
| the lane `operations`, which copied each `nats.conf` | a revoked host can be brought back | the same lane, with the same restarts and no copy |
| `hostile_broker.py`, which gave all of a node's messages to its latest subscription, whatever sender that named | a hostile broker learns nothing, and causes no wrong answer | the same test, with the same faults. The mock now skips the coordinator's subscription to guards, which had taken its whole inbox |
| two cases of `test_the_route_is_in_doubt_until_the_hosts_can_have_moved`, which expected 30 s for a broker that is back | no host is left out while it may be changing brokers | the same cases, with [the shorter times](../design/a-lost-broker.md). New ones hold a cut-off broker to 30 s, and a real home to leaving a frozen one in 9.6 s |
| the cells of one host each in `test_a_lone_survivor_gets_twice_its_share_and_the_other_cells_sit_out` | no concentrator is swamped | the same test with cells of 1,000, since the limit is now in hosts |

A model that did not write the change has read the last two rows. Both tests still pin exact values, so they are as strict.
No new test shows that a real host has logged in within the shorter time after its broker is back.
