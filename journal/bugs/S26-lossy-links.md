# S26: healthy hosts are given up on when links lose packets

Status: partly fixed

**How it showed.** With 5% of all packets lost, the outside check's lane `lossy` had a fifth to two fifths of the homes left out of most intervals.

**Cause.** TCP waits 0.2 s to send a lost packet again, and twice as long each time, and all else on that connection waits behind it. A host that is silent for about a second is taken for dead.

**Fix.** The [lean pass](../design/lean-pass.md) sends far fewer messages, so fewer of them stall, and it has no heartbeats to miss. In one run of `lossy` since, nobody was left out for loss.
But one packet that is lost three times running still costs a host of several homes that interval. In the simulator, with such stalls drawn at 5%, that befell one host in 40 intervals of eight hosts.

**Then** the leader learnt to tell lossy links. For each stall that is too long there are many that end in time. Once a third of a cell's hosts, and at least three, have had such a stall within 288 intervals,
every host gets 2.5 s more for a reply, which covers a packet that is lost four times. One that has been given up on does not, until it has reported again. In eight runs of 60 simulated intervals at 5% loss,
hosts were left out four times before, and once since, in the 22nd interval of its run.

**Open.** Until then, a host that is stalled for 1.4 s and one that is dead have sent the same: nothing. `test_a_host_whose_reply_comes_too_late_is_never_waited_for` gives a whole clearing with the second 1.5 s,
so the first can't be waited for. A larger `silence_s` in `[tuning]` makes the other choice.

**Tests.** `tests/findings/test_s26_lossy_links.py`. The last is expected to fail.

**Cost.** On links that count as lossy, a host that falls silent holds up one pass for 2.5 s more. A new leader starts with no such history.

An independent attack had one host withhold its shares, pause, or be slow. None made near links count as lossy. With long round trips the first did: [N88](N88-one-host-makes-links-seem-lossy.md).

**Since then** [the rule of doubt](../design/doubt.md) has replaced these waits, and the stalls above leave nobody out. What is left is that of [K63](K63-a-lossy-line-is-left-out.md).
