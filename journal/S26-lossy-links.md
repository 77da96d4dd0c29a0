# S26: healthy hosts are given up on when links lose packets

Status: partly fixed

**How it showed.** With 5% of all packets lost, the outside check's lane `lossy` had a fifth to two fifths of the homes left out of most intervals.

**Cause.** TCP waits 0.2 s to send a lost packet again, and twice as long each time, and all else on that connection waits behind it. A host that is silent for about a second is taken for dead.

**Fix.** The [lean pass](lean-pass.md) sends far fewer messages, so fewer of them stall, and it has no heartbeats to miss. In one run of `lossy` since, nobody was left out for loss.
But one packet that is lost three times running still costs a host of several homes that interval. In the simulator, with such stalls drawn at 5%, that befell one host in 40 intervals of eight hosts.

**Not tried.** Waiting longer for any host that carries over 0.5% of the homes. Every stalled host would then cost that time too. A larger `silence_s` in `[tuning]` does the same by hand.

**Tests.** `tests/findings/test_s26_lossy_links.py`. The second is expected to fail.

**Cost.** None beyond the lean pass's.
