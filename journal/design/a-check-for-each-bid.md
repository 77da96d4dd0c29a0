# A check for each bid

**The problem.** `bids.csv` could not show that it was whole, so about 200 lines guessed whose a damaged row was, from its neighbours and from the last whole file.
Outside testing found what the guesses missed: one flipped bit turned an offer at 120 into 920 despite `end`, a dead gateway's file was taken a week later,
and a lost line break could take a new row unseen (N350, W15).

**Options.** A study did every cut, lost byte, flipped bit and block of zeros to one small file.

| reader | files in which a wrong bid was taken |
|---|---|
| the old one, with no `end` | 165 of 1,968 |
| the old one, with `end` | 159 of 2,016 |
| a CRC-32 for each agent | 0 of 2,796 |

One checksum for the file would do as well, but one bad byte would then cost 12,500 homes their interval. So there is one for each agent and interval.
`tests/services/test_sealed_bids.py` repeats the study on the product.

**What is checked.** The study's check was of raw lines, in hexadecimal. Ours is of the seven cells that count, in a fixed order, and is decimal.
So it outlasts another separator, quoting or order of columns, and a spreadsheet can't take `12e45678` for a number. A check of parsed numbers would also outlast `0.80` becoming `0.8`,
but every language prints floats differently. For the same reason Parquet has none, and keeps its page checksums.
Rows that fail their check give no limits either: a flipped bit in `p_min_kw` would otherwise move a held setpoint.

**Gateways with no checks.** The study proposed that a line which may have swallowed a row spoils the file. We went further: so does any row whose agent can't be read.
Blaming its neighbours has the very flaw of N350, since the row may be the only one apart from its agent's others. The cost is that one odd row can take a whole host's interval,
and Parquet has no way round that. The rule on rows that used to come last stays, since without it such a gateway would bid wrongly after any cut.

**Checks became required in 0.4.0.** A warning did not stop a torn write from being cleared, and the rules about a file's end still missed
a second cut at the same row, and the loss of new rows. So a file with no checks is refused unless the config says `unchecked`, and those rules are gone,
with `.last-rows` and about 170 lines. An `unchecked` gateway is thereby worse off than before, against a cut at the end of a row.
pyarrow does not say whether pages have checksums, so the host looks at the header of each column's first data page.
With page checksums, 2 of the 11,920 one-bit flips of a small Parquet file still gave a wrong bid. Both were in its footer.

**How old is too old.** The docs said that bids with no interval stand until they are replaced. An hour would catch a dead gateway sooner, but stop one that writes daily.
So they stand for 26 hours, by the file's time. Counting the intervals since the file last changed needs no clock, but knows nothing of a file that is old when it is first seen.
The cost: a host whose clock is over a day ahead of its gateway's refuses such a file, and says so.

**What no design can do.** A bid that is changed before its check is made, or in the host's memory after it is compared (H12), is another well-formed bid. Only its rating bounds it.
Likewise a flipped digit in a file with no checks is still taken.

**Speed.** CPU time of `FileGateway.bids` for 12,500 homes of four rows, in ms. Each figure is the median of five reads, in three alternating runs on a busy shared 32-core machine.

| file | 2374d0c | now |
|---|---|---|
| plain | 377, 398, 397 | 200, 129, 164 |
| three intervals | 1,053, 1,078, 1,038 | 569, 505, 553 |
| every cell quoted | 387, 389, 347 | 349, 269, 259 |
| sealed, one interval | | 235, 238, 246 |
| sealed, 13 intervals | | 624, 656, 591 |

My first reader kept a list for each row and a tuple for each line, and took 184 ms for the plain file and 350 sealed, on a quieter machine. One flat list of cells brought those to 114 and 243.
With checks, other intervals' lines are skipped unsplit. Sealing 13 intervals of that file takes about 2 s.
