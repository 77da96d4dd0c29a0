# How masking and ratio consensus interact

> **Superseded in part** by [prepared-pass.md](prepared-pass.md). Canaries and the recovery are gone.

A mask hides a home only if it dwarfs the home, and the total is usable only once every mask has cancelled. The first mask on an
edge is up to 2⁵² units, or 450 GW. At 50,000 homes the total must be right to about 80 kW. This entry measures what it takes to
get from the one to the other.

All but one table come from the real `consensus` code played in lock-step (`benchmarks/transport/lock_step.py`) on the fleets that
`hushgrid scenario` makes, at commit 2778752. `python -m benchmarks.privacy.masking STUDY` prints each; the study is named above its
table. Rounds are open rounds, and a pass has four more. A cell is one run unless it says otherwise.
Gossip then had 16 canaries and no stand-ins: [cheaper gossip](cheaper-gossip.md) has today's figures. The studies run on today's code, and so print those.

## Gossip removes about a bit of mask a round

`rates`: the bits by which the devices' error shrinks in a round, and in brackets the rounds until an exact pass could be
certified. No faults.

| agents | hosts | fanout 1 | fanout 2 | fanout 4 | fanout 6 |
|---|---|---|---|---|---|
| 1,000 | 8 | 0.42 (96) | 0.65 (62) | 0.92 (45) | 1.03 (40) |
| 1,000 | 32 | 0.43 (94) | 0.66 (62) | 0.91 (45) | 1.04 (40) |
| 1,000 | 1,000 | 0.44 (94) | 0.66 (61) | 0.94 (44) | 1.05 (39) |
| 50,060 | 8 | 0.43 (94) | 0.66 (62) | 0.91 (45) | 1.03 (40) |
| 50,060 | 32 | 0.43 (94) | 0.66 (62) | 0.92 (45) | 1.03 (40) |
| 50,060 | 1,000 | 0.43 (94) | 0.66 (62) | 0.92 (45) | 1.03 (40) |

Neither the fleet's size nor the number of hosts matters. A device multiplies its error by the head count, but the tolerance
grows with the head count too. More neighbours buy rounds at a rising price in messages: a device sends 94 at fanout 1, 180 at
fanout 4 and 240 at fanout 6.

## The first mask sets the rounds, and the decay hardly does

`sizes`: 50,000 homes on 32 hosts, gossip at fanout 4. The row in bold is what ships.

| first mask, bits | decay, bits a round | largest masked input, kW | rounds until every device is within tolerance | until certified | gathering |
|---|---|---|---|---|---|
| 0 | 2 | 64 | 15 | 36 | 8 |
| 30 | 2 | 170 | 18 | 36 | 8 |
| 40 | 2 | 1.7e5 | 29 | 36 | 8 |
| 47 | 2 | 2.2e7 | 36 | 39 | 8 |
| **52** | **2** | **6.9e8** | **42** | **45** | **8** |
| 56 | 2 | 1.1e10 | 46 | 49 | 8 |
| 52 | 0 | 3.8e9 | 44 | 48 | 8 |
| 52 | 1 | 1.3e9 | 42 | 46 | 8 |
| 52 | 4 | 5.1e8 | 42 | 44 | 8 |
| 52 | 8 | 5.2e8 | 41 | 44 | 8 |

- Each bit of mask costs about one round. Privacy is 27 of gossip's 42.
- Decay is worth four rounds at most. Each edge keeps a lasting secret about the size of its first mask, and that is what gossip
  has to average away, however quickly later masks shrink.
- Smaller masks would save little. The canaries have 47 bits, because they must outweigh the largest bid allowed, and they take
  36 rounds to certify with no masks at all.

## Gathering makes the masks' size free

Gossip only ever approaches the total, so it pays for every bit between the mask and the tolerance. Gathering *adds*: each masked input
travels whole along a shortest path to one reader, and in 64-bit integers every secret meets its negative exactly. The rounds
are the depth of the graph. In all ten rows above the reader had everything after 8 rounds, with a bound of exactly zero. The
masked inputs that it adds are the same ones that gossip would have averaged.

## A long graph

`diameter`: 200 hosts in a directed ring of 45 layers (`hushgrid scenario --hosts 200 --diameter 45`), full-size masks, no
faults, read every 60 rounds. It has two real columns and no canaries, to be affordable; "certified" is when 16 times the
devices' root-mean-square error is within half the tolerance.

| agents | fanout | bits a round | rounds until every device is within tolerance | until certified | depth, for gathering |
|---|---|---|---|---|---|
| 1,000 | 1 | 0.0034 | 9,660 | 10,920 | 46 |
| 1,000 | 2 | 0.0027 | 12,120 | 13,680 | 46 |
| 1,000 | 4 | 0.0018 | 18,480 | 20,880 | 46 |
| 1,000 | 6 | 0.0013 | 25,200 | 28,440 | 46 |
| 50,060 | 1 | 0.0034 | 8,700 | 10,320 | 49 |
| 50,060 | 4 | 0.0018 | **16,500** | 19,740 | 49 |

Here more neighbours make it *worse*. Mass that all moves one layer on only goes round the ring. It mixes when some moves and
some stays, and a device that splits with fewer neighbours keeps nearer to half. Even at its best, gossip needs some 180 times
the graph's depth.

## A crash leaves a mask in the total

`crashes`: 50,000 homes on 32 hosts, 1% loss, 60 rounds at fanout 4. The error of the total at one probe, with its certificate's
bound in brackets, in kW. A pass may have a bound of 40. To its neighbours a host that stalls is one that crashed.

| who falls silent | not settled | settled |
|---|---|---|
| nobody | 0.004 (0.09) | 0.004 (0.09) |
| one home, before its masked input | 4.5e8 (3.7e9) | 0.010 (0.09) |
| one home, in round 1 | 1.9e8 (1.7e9) | 0.003 (0.08) |
| one home, in round 20 | 480 (8,400) | 0.002 (0.07) |
| one home, in round 40 | 0.006 (0.10) | 0.009 (0.10) |
| 2% of homes, spread over 50 rounds | 1.3e9 (1.1e10) | 0.002 (0.10) |
| a host, before its masked inputs | 1.8e10 (9.8e10) | 0.003 (0.08) |
| a host, in round 1 | 6.8e9 (4.3e10) | 0.003 (0.08) |
| a host, in round 20 | 9,300 (130,000) | 0.001 (0.08) |

The damage is the size of the masks that are still unmixed, and has nothing to do with the size of the home: one early crash
invents hundreds of gigawatts. Recovery removes all of it, down to the rounding of a pass with no faults. Without recovery
the bound still covered the error, so every spoilt pass would have been refused.

Gathering depends on recovery even more. One lost message can strand whole masked inputs, and unsettled it was 8.8e6 kW off with no
crash at all. Settled, its error and its bound were exactly zero in all nine cases.

## The canaries' error is the real error

`canaries`: the size of a real column's error over the root mean square of 16 canaries' errors. Each row is 400 passes of 64
probes, with 300 agents and 1% loss. The probes of a pass share its canaries, so they are not wholly independent.

| pass | median | 90% | 99% | 99.9% | largest of 25,600 |
|---|---|---|---|---|---|
| *Student's t, 16 degrees of freedom* | *0.69* | *1.75* | *2.92* | *4.01* | |
| stopped after 15 rounds | 0.69 | 1.76 | 2.98 | 4.01 | 5.8 |
| 50 rounds, 2% crash, settled | 0.69 | 1.71 | 2.85 | 3.72 | 5.2 |
| 50 rounds, 2% crash, not settled | 0.68 | 1.71 | 2.87 | 4.03 | 6.1 |
| 50 rounds, one crash, not settled | 0.69 | 1.73 | 2.93 | 4.17 | 5.9 |
| 100 rounds, so only rounding is left | 0.74 | 1.74 | 2.70 | 3.52 | 4.3 |

Whatever the cause of the error, the ratio follows Student's t. None came near the factor of 16 in `certificate.py`, which t
passes with a chance of 3e-11 a column. That tail is an extrapolation: these samples reach only to about 1e-5. The factor is four
bits, so it costs four or five rounds.

## A wrong guess: how many rounds to ask for

The coordinator fixes gossip's rounds before they start. The first `gossip_rounds` guessed 0.44 × log₂(fanout + 1) bits a round,
and 47 bits to remove in an exact pass or 38 in a scouting one. It showed as intervals of three passes and 220 rounds: the
scouting pass failed its certificate, and the next two ran at double length. The guess was wrong three times.

- The rate does not grow as that logarithm. It was right at fanout 1, but at fanout 4 it promised 1.02 for 0.92, and at 6, 1.24
  for 1.03.
- It allowed nothing for faults. A stalled host takes its edges with it, and a lost message delivers old, unmixed mass later.
- Scouting saves less than the nine bits assumed, and saves less the larger the fleet: its noise grows only as the square root
  of the head count.

The rounds needed at fanout 4, with 1% loss and one stalled host, at worst (`budget`):

| agents | hosts | runs | scouting | exact |
|---|---|---|---|---|
| 1,000 | 32 | 10 | 42 | 50 |
| 1,000 | 12 | 12 | 43 | 54 |
| 1,000 | 8 | 12 | 45 | 55 |
| 1,000 | 6 | 12 | 48 | 58 |
| 50,060 | 32 | 4 | 45 | 50 |
| 50,060 | 12 | 3 | 47 | 53 |
| 50,060 | 8 | 2 | 48 | 54 |
| 400,060 | 32 | 1 | 45 | 50 |
| *given at first* | | | *38* | *47* |
| *given now* | | | *51* | *57* |

A spare round costs a round and a missing one costs a pass, so the function now takes the rates of a bad day, with one host in
eight absent (`bad_day`, the median of ten runs): 0.33, 0.53, 0.67, 0.79, 0.86 and 0.90 bits for fanouts 1 to 6. It asks for 45
bits, or 40 to scout.

`passes`, in the simulator: 1,000 agents under the standard faults, at night, at noon and in the evening, with only that function
changed. Each cell is of 24 intervals.

| hosts | failed a certificate: before | after | rounds an interval, median and worst: before | after |
|---|---|---|---|---|
| 8 | 24 | 0 | 220, 300 | 116, 171 |
| 12 | 24 | 0 | 220, 220 | 116, 171 |
| 32 | 24 | 0 | 220, 300 | 116, 171 |

A day with no faults now takes 116 rounds where 93 would usually have done. With one host in six absent, or on an imposed graph,
the count can still fall short. That costs a pass, and never a wrong answer.
