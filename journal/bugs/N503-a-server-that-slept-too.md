# N503: a server that resumed with its clock behind told a host that the old time was right

Status: fixed

**How it showed.** A developer found it in the simulator, while checking the proof in [N344](N344-resumed-with-the-old-time.md), which speaks only of a host.
A host is suspended together with its leader, or its concentrator. The host's wall clock is set as it resumes, and the server's is still behind. The host took an old record as fresh.

**Cause.** The host saw its jump, and asked for the time. The server did not know that it had slept. All its readings of other clocks were from before, so two clocks seemed to agree on the old time.

**Fix.** A host whose clock has jumped ahead of the market's time is answered only once the auditor, asked after that jump, is not ahead too.
A concentrator asks its leader, which asks the auditor in turn. No message has a new field. If the auditor is ahead, the host waits until the market's time has caught up.

**Test.** `tests/services/host/test_suspension.py`. Twelve of the sixteen cases of its first test failed before.

**Cost.** Such a host waits for one more round trip, or two with a concentrator. It sits out for as long as the auditor is away, when no interval is fresh anyway, or while the auditor's clock is ahead too.
If the leader's clock and the auditor's are both behind, N344 remains.

**An independent attack** tried wrong clocks, replicas and a slow auditor beside a suspension. This fix had caused [N640](N640-one-fast-clock-kept-a-host-out.md) and [N642](N642-a-slow-auditor-cost-a-cell.md), and had left [N641](N641-a-slow-clock-hid-a-suspension.md) and [N643](N643-a-replica-that-is-behind.md). All four are fixed.
