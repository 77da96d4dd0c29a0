# What the authority's clock still decides

## The problem

The authority's clock decided three things, and each had a known issue: where a key's records end ([N392](../bugs/N392-a-slow-clock-ends-a-key-too-soon.md)), which certificate is a node's newest after a restore (N650), and the midnight of new terms (N571). Asking the auditor for the time helped only while it answered, and its silence must not keep a stolen key in use.

## Decisions

**A key's end** withdraws no record any more, so `revoke`, `recover` and `chain` ask nobody for the time. The date of an auditor's key still says which outlooks stand, and a wrong one costs homes at most the outlooks around that time.

**Certificates carry a counter.** The first idea was 1, 2, 3 for each node. But a restored authority that has forgotten numbers 3 and 4 issues a second 3, and the forgotten 4 then counts as newer. Dates had got that case right. So a counter is at least 2²⁴ times the directory's version, which `recover` raises above any that nodes hold. Certificates with no counter are older than any with one, and go by their dates among themselves. The register omits a counter of zero, so its checksum still holds.

**New terms** need a day from the operator, `--from`, unless an auditor confirms the time. A warning had been tried, and a slow clock still started envelopes in the middle of a day. Refusing outright would make the board depend on the auditor. With an unconfirmed clock no earlier terms are dropped from the directory, since a fast clock would drop those in force.
