# H8: a host gives no row for its generator, or claims to restart again and again

Status: fixed

The third part of H8, a bid of very many rows, is not covered here.

## No row for a generator

**How it showed.** A host that quoted no generator made every interval stale. Quotes have since become a row in the `Report`, and a host that gives none is dropped and named.
But one with 25 generators could say in each pass that one more had died. That used up all 20 passes of every interval, and nobody was named.

**Cause.** Only the silent generator was left out of the next pass.

**Fix.** The host is named at once. After three such passes in an interval, all its generators are left out of it.

**What is left.** A host can give a false row. The record then misstates that generator and `homes_kw`, by any amount, as [the threat model](../../docs/threat-model.md) says. The price is right.

## False restarts

**How it showed.** A host said 50 times a second that it had restarted one record behind. A wiped host then got no records.

**Cause.** Records are read one batch at a time, for the host that has waited longest, and a host that had just said hello counted as having waited for ever.
By standing 63 records behind its victim, it could also have had each batch bring the victim one record.

**Fix.** A hello puts a host at the back of the queue, and at least half of each batch is for the host at the front. One that is 20 hellos ahead of one a second is named, and waits 5 s for records.

## Test and cost

`tests/findings/test_h7_h8_one_member.py`. Both cases of one more generator, and both of false restarts, failed before.

An honest host that loses generators in three passes of one interval loses the rest for that interval. `HostHealth` has two new complaints, so upgrade coordinators and concentrators together.

An independent attack tried false rows with a true checksum, of one unit up to 2^63. Every record was fresh at the right price. That the row is believed belongs to [L1](L1-one-member-sets-the-price.md).
