# The baseline

The baseline is commit `277875224dddad3b488a66913f095d1cf5a05bf6`: the first version that cleared 50,000 homes on a running
cluster, by gossip among four neighbours a round. All later speed work is measured against it.

These are 50,000 homes and 60 generators on 32 hosts, under the standard faults, on 32 cores.

| | intervals | median | worst | CPU a home | sent a home | memory |
|---|---|---|---|---|---|---|
| no price jumps, one run | 24 | 7.08 s | 10.38 s | 2.87 ms | 270 kB | 3.7 GB |
| with price jumps, three runs | 6 | 11.1, 10.7, 10.1 s | 70.5, 68.2, 102.8 s | 8.4 to 9.1 ms | 741 kB | 17 GB |

Without jumps it met its own target of 30 s: every interval was fresh and `check` was clean, with 3 passes an interval and 73 rounds
a pass. With jumps it missed that target badly. After a jump the search gave up scouting and totalled a ladder of about 760 probes
([the price search](price-search.md)). [Performance](../../docs/performance.md) has today's figures.

To measure it again:

    mkdir -p out/baseline && git archive baseline | tar -x -C out/baseline && make -C out/baseline install
    .venv/bin/python -m benchmarks.clearing no-jumps --python out/baseline/.venv/bin/python
