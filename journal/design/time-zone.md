# One time zone

## The problem

Terms began at the midnight of the board's machine. A kW changed in a month of UTC, `settle` paid by its `--zone`, and events went by
the hours and months of UTC. So a change on 1 February in Sydney altered January's pay, and 17:00 in Adelaide was not on the hour.

## The choice

The charter names a zone, and `system/calendar.py` gives its days and months. It is one more field at the charter's end, which 0.3.0
skips, so the format stays 9.

| question | options | choice |
|---|---|---|
| Whose rules? | The operating system's, or the `tzdata` package's | The package's. On the machine that ran the tests, the two put Havana's 1 January 2027 an hour apart, which failed a first version of the calendar's test |
| `init` with no `--zone` | Refuse, UTC, or the machine's | The machine's, read once, signed and printed. Refusing breaks every documented `init`. UTC gives most boards a wrong midnight unasked |
| A charter of 0.3.0 | UTC, or each command's old habit | UTC, in which nodes of 0.3.0 count events. On a machine in another zone, every `enroll` says that the zone is still to be signed |
| `settle --zone` | Delete it, or keep it | Keep it. A kW therefore stores its moment, and not its month, and is right in either zone |

## The cost

Two small dependencies, `tzdata` and `tzlocal`. An upgraded board outside UTC must sign its zone before it next signs terms, or they
begin at the midnight of UTC. A change of zone moves the edge of a month, so a board should settle the month before it with the old `--zone`,
and call no event in the hours between the two midnights.
