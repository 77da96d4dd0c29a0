# K26: the default fleet was too small for privacy

Status: partly fixed

**Found by.** A reading of the threat model against the defaults of `init`.

**How it showed.** `min_homes` was 100, and could not be changed. A week of totals gains 4 points on consumption at 200 homes, and under 1 only from 3,000.

**Cause.** Exact totals differ by who was missing, and few homes hide that badly.

**Fix.** The default is 3,000. `init` and `enroll rules --min-homes` take fewer, and print what that costs. A deployment of 0.3.0 keeps its number until its board raises it.
If `--auditor` is given a loopback address, the default stays 100, with that warning. Such an auditor shares the operator's machine, so it is a trial, and the walk-through keeps working.

**What is left.** The response to price is kept only from 50,000 homes. A default of that size would refuse most cooperatives. No search helps, since the record's own two totals give most of the gain:
see [slow-attacks.md](../design/slow-attacks.md).

**Test.** `tests/cli/test_fleet_size.py`. In `tests/benchmarks/test_week.py`, `keep_the_response_to_price_private_in_a_small_fleet` is expected to fail.
