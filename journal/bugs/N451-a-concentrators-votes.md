# N451: the leader believes any concentrator's count of any cell's votes

Status: fixed

**How it showed.** A lead from reading, run in the simulator with the auditor down. The altered concentrator had a third of the homes.
- It reported many refusals for cells that it did not run. No record was written at all, though most hosts had granted each.
- With every host's grant lost, it reported grants for all cells. The leader wrote stale records with no witness. With two stores that could fork the ledger, which was not run.

With the auditor up, false refusals cost nothing.

**Cause.** For each cell the leader took the report with the most votes. It can't ask only the concentrator that it gave the cell to, since another leader may have moved the hosts.

**Fix.** For each cell that exists, the leader takes the most grants that any has counted, and apart from that the most refusals. Refusals matter only while grants are too few.

An independent attack killed the auditor of a fleet in cells, on real processes. Stale records went on by the hosts' grants. It tried no new lie.

**False grants** took a second round. (`protocol/coordinator/sample.py`)
- A host signs each grant that it gives to a concentrator. To check one, with its certificate, took 0.28 ms. For most of 400,000 hosts that is about a minute.
  So the leader checks a sample: the hosts of about 256 agents, or every host if there are no more. It needs most of the sample as well as most of the count.
- The sample follows from the directory, and is not drawn for each poll. So two leaders that each have most of it share a host, with no chance involved.
- A bad signature counts as silence. So no host has a power that it lacked.

Signed grants were not enough, since a concentrator also decides what hosts are asked. Reading showed three ways to make them grant twice.
- It sent a made-up claim, which took the place of the granted one. In the simulator a lost record was then written again. The leader now signs the whole request, and a host checks that.
- It could repeat a leader's summons, so that a grant lapsed for a leader that had never seen it. The request now lists the claims that its leader has seen.
- It could play an earlier claim of the same leader again. A host now refuses that.

The same cause was in other fields: [N510](N510-a-concentrator-vouches.md), [N511](N511-a-made-up-lost-record.md), [N512](N512-a-false-trace.md), [N513](N513-a-concentrator-says-who-acted.md) and [N514](N514-a-concentrators-total.md).
A concentrator also reports its hosts' clocks, but they are only one of the market's three. False clocks were not tried. One that drops messages is a cut in the network, as in [F3](F3-another-ledger.md).

**Test.** `test_n451_*` in `tests/protocol/simulated/test_cells.py` and `test_n451_n510_a_concentrators_word.py`. Those with a lie failed before.

**Cost.** The first three are only for a fleet with concentrators.
- For each record a host checks one more signature, makes one, and sends its certificate. The leader checks up to about 256, which takes 70 ms.
- Over 256 hosts, the sample's share differs from the fleet's by about 3 points. With 55% of the agents in reach, about one fleet in twenty then has too few to write without the auditor, or to take over. With 60% it is one in a thousand.
- The sample is no secret, so whoever can cut off half of its hosts has the same effect. `hushgrid ledger override` ends the wait of a new leader.
- Protocol: version 9. All nodes upgrade together.

**Afterwards.** An independent attack upgraded a real fleet in cells from version 8, and killed the auditor. Stale records and takeovers went on, also while the hosts and the leader changed keys before the directory listed them.
In the simulator they went on with 331 hosts, of which 40% were down. It found [N621](N621-a-later-grant-lapsed.md) and [N622](N622-a-claim-in-the-leaders-term.md), and added the test of a claim that is played again. It did not try wrong clocks.
