# N400: after a long outage, a host with a slow disk stayed out for up to an hour

Status: fixed

**How it showed.** An independent tester found it, on real processes. After 288 intervals with no coordinator, a host whose fsync took 1.5 s was left out of all 10 that were watched. Its holds were not renewed meanwhile.

**Cause.** The leader writes about 40 missed records a second. For each, the host saved a grant, the record and perhaps setpoints, with one fsync apiece. Gates, passes and holds waited behind those.

**Fix.** A grant is skipped, and not answered, if a later interval's is queued behind it.
A record that moves no device waits for the next that is queued, and up to 64 entries then go into one file with one fsync. They are saved before any hold, pass or record that moves a device.

**Test.** `tests/services/host/test_slow_disk.py`. In the tester's case the host now missed one interval, whose gate came before it had caught up, and took part 20 s later.

**Cost.** A journal's file can hold several intervals, which an earlier release can't read. Damage to such a file loses all of its entries on that host.
A host may say that it has an old record before that is on disk, as with a full disk.
A file takes at most 4 MB of them, so a host of many thousands of homes gains less.

An independent attack killed a host with a slow disk 86 times during a catch-up, on real processes. Most kills were followed by a power cut, made by tearing the last draft and removing links.
No saved entry was lost, nor the grant of any record that needed it. It found [N470](N470-a-sync-for-each-entry-at-a-restart.md). Hosts also held from journals that the last release had written.
By reading, a newest record that comes too late makes devices hold just before the run is saved. A power cut then leaves the journal as if those records had not come.
