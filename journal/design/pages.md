# What the three pages say, and from where

## The problem

The console and the home's page were tried in a browser at 2374d0c. A generator's host died under "Fresh" and 100%, with no banner. One acknowledgement covered every host that died later.
At 390 px the alarms were a table 796 px wide. The home's page said "+2.40 kW setpoint", priced in MWh, and showed an outage as `[Errno 111]`. Members had no page.
Only the names of messages and the late-car note had been mended since.

## Alarms

**A lost generator is read from the record,** as enrolled, not taken out, and not in `generators`. The hosts' states were the other option. They fail twice: a leader of many cells names only a few hosts,
and behind a broker a killed host was still "slow" when the price had already jumped. A stale record repeats the old generators, so a host that is gone counts too.

**Cost and action are a table by code,** which a problem may override with figures. A test holds the table to the list of codes, so no alarm can lack them.

**An acknowledgement carries the problem as it was seen:** its severity, its subjects and its extent. Comparing times alone is not enough, since another console may have seen more, earlier.
With 800 cells most hosts are only counted, hence the extent. An excess in kW wanders, so its extent is its number of binary digits. One that wanders across a power of two is loud again; that was preferred to a rule with a memory.

**Banners scroll away, and leave one line.** Pinned, one covered 40% of a phone.

## The home's page

**The headline is the reading, and the reason comes from the bid.** A headline from the setpoint would say "Charging" of a charger that is not connected. The reason is read off the bid's segments, so a new kind of device gets one with no code.

**The saving** needs something to compare with.

| compared with | why not |
|---|---|
| what each device would have done alone | It needs a second model of each device, run all day, and nobody could check it |
| the outlook's usual price | On a cheap day everything "saves", whatever the timing |
| the day's mean price, chosen | It can be explained in a sentence. It is zero until prices have moved, and can be negative, which the page says |

A battery's losses are taken off, or cycling at one price would look free.

**The currency is in the charter.** `[http] currency` is the operator's, and no home sees it. A key in each home's file would be set by nobody.

**Old figures.** The agent trusts a reading for 600 s, and the page for 75 s. The script used to skip a whole card while any field in it was edited. It now skips only that form.

The late-car note ignored a departure chosen on the page, because `Port.latest` did not know of choices. The first pictures also showed an outage in a green card, which every assertion on text had passed.

## The members' page

It is served beside the auditor, since its point is whether the operator has been caught at anything. The auditor's log has each signed record, so it needs no ledger.
It first counted the warnings. But the count of "dropped often" rises just as that home drops out, so it gives only their kinds.

## The opening

The guess was that a year's ledger would be the cost. It is not: the console holds the newest 288 records, and a page reads only memory. Two things did read more.
The live view asked for whole pages of history, and so for up to 288 older records. And a console that had just started took 6.8 s to show figures with 2,000,000 homes,
because four threads each read the directory (0.55 s of CPU) while the scrub read old lists. With one read, and the scrub waiting, that was 1.6 s, and the process answered 0.7 s later.

What is left is the charting library: 5 MB to parse, and then the drawing. It is loaded apart, so figures, alarms and cells do not wait for it. [The manual](../../docs/console.md#the-page) has the times.

`python -m benchmarks.screenshots FOLDER` keeps a picture of each state of the pages on a real deployment. With `--stay` it only runs that deployment, and prints its links.
Wider fixed margins, to spare the charts a second layout, showed no gain and were dropped: at a load of 80 to 90 on 32 cores, figures took 0.3 to 1.5 s and charts 2.2 to 3.5 s.
A starting process still reads the directory, and the lists of those 288 records (0.5 s of CPU).

Just after a start, the first answer has no record, and the page began to load the library only at its next poll. Loading it at once took the last chart from 2.56 to 1.66 s, in one run each, at loads of 29 and 24.

## 800 cells that really run

Made-up reports had shown one bad cell among 800. A running fleet whose concentrators had all stopped showed three more faults.
A cell with "2 gone" said "No host is missing", since only its concentrator names hosts. The services listed 800 cells. And on a phone the troubled cells made the page 9,374 px long, against 4,630.
The test uses cells of two homes and prices from 78 to 82, which takes about 40 s of CPU. With the usual prices, two stand-ins could not sum 400 cells each within a period of 8 s.
