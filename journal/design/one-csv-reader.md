# One reader for CSV files, and what it will not guess

**The problem.** There were four readers. Each refused semicolons, tabs and capitals, and blamed a missing column. Price files were misread without a word, and `envelopes` allowed 155% of a transformer.

**The header settles the dialect.** We know which columns we need, so the header is the first line that names them under some separator. That finds titles and Excel's `sep=` line with no rule for either.
I did not try `csv.Sniffer`, which guesses from counts of characters that decimal commas confuse. pandas and Arrow are too large for a home's host, and let one bad quote swallow later rows.

**Arrow stays for plain scenario files.** A million rows take it 0.3 s, and the shared reader 6.3 s (with decimal commas). Anything but the exact columns, commas and filled cells goes to the shared reader, so that one alone decides what odd files mean.

**`1.234` is never thousands.** Taking it so wherever other cells have decimal commas would read more files. But then one damaged cell could multiply another agent's bid by 1,000. It is a decimal if that is the file's mark, and refused otherwise.

**A note in brackets is dropped, unless it names another unit.** My first version dropped any, so `price_lo (EUR/kWh)` would have passed as per MWh.

**Prices.**
- A start up to a fifth of a period after a gate counts for that gate. I first gave each interval the price at its middle, but that moved prices which an existing test pins to their gate.
- Over 25 prices need `step_s`. Refusing only 48, 96 and 288 would spare a client that posts a week of hours, but would misread the 72 quarter-hours that are left of a day.
- Prices per kWh can't be told for certain: real prices per MWh are near zero on some days. So three or more within ±2, not all whole, are refused until they name their unit. Cents per kWh with no unit still pass as per MWh.
- A period with no price or with two is a gap, and the rest of the file counts. Keeping the first of two would be a guess at which auction is meant.

**Envelopes.** Each pandapower table is turned into power on three phases, and any other table that touches the transformer's buses is refused by name. Summing the phases would allow more, but a transformer is full when one phase is.
Transformers in parallel share by impedance, so their ratings don't simply add.
