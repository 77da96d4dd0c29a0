# K17: an island from an early plain `init` cleared against a connection

Status: fixed

**Found by** a review of the project's own documents.

**How it showed.** Such a market bought at 100 from a grid that was not there, until every coordinator's config and the authority's settings were edited.

**Cause.** A plain `init` of 2374d0c wrote a connection with no limit. Nothing stored says whether that was meant.

**Fix.** `migrate` asks wherever it finds such a connection, and `migrate --island` signs the answer. A coordinator that starts with that directory ignores a `[grid]` with no limit.
`migrate` does not refuse without an answer, since that would stop the documented upgrade of every connected market.

**Test.** `test_it_asks_whether_the_connection_that_init_assumed_is_there_and_an_island_then_has_none`.
