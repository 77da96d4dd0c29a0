# B9: the operator and the auditor together can read any home

Status: open

**How it showed.** [The promise list](../../docs/promise-list.md) says that no party can without all of a home's in-neighbours.

**Cause.** Whoever holds the auditor's key can unseal totals with a home and without it.

**Tried.** They also read late homes by only listening. So in the simulator, a host kept its row until an ask showed that the cell could hear it. These are three fleets of 150 homes.

| homes held up for 4 s | read before | with that rule |
|---|---|---|
| from their first answer | 2 of 28 | 2 of 28 |
| from their branch | 16 of 24 | 16 of 24 |

A further handshake would only move that moment. Some message of a home's is the last that the total needs, and it can be late. The market can't wait for it, so it takes the total without the home.
When the message comes, both totals can be worked out, and only the seals hide their difference. Hiding it from the auditor too takes a secret that several parties share, or several auditors that split the seal. Neither was built.

**Second attempt (K30).** When a host was lost, its neighbours showed no keys. The cell broke the plan off, and made another with new masks. These are the same three fleets.

| homes held up for 4 s | read alone, before | with it | in a small sum, before | with it | time to commit, before | with it |
|---|---|---|---|---|---|---|
| from their first answer | 2 of 28 | 0 of 28 | 0 | 0 | 0.8 s | 0.8 s |
| from their branch | 16 of 24 | 0 of 16 | 8 | 34 | 1.4 s | 3.2 s |

Several homes were late together in these runs. By reasoning, one that is late alone is still the difference of the two plans' totals.
Five of the first 62 tests in `tests/protocol/timing` then failed, where the run was stopped. So it is not in the product.

**Why no fix fits the design.** Whoever holds all servers can run one interval twice on the same bids: once with the home, and once with the home absent. Each other host sees only a second pass after one crash, and must join it, or one crash would cost the interval.
Both totals are exact. To refuse the second, somebody outside the coalition must know that the first was opened, and so must hold a part of what opens it.

**Test.** `test_the_operator_and_the_auditor_together_read_no_home` in `tests/findings/test_p9_p11_p13_a_chosen_home.py` is expected to fail. So is `read_no_late_home_by_listening` in `tests/testbed/attack/test_trial.py`.
