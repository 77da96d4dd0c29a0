"""What the proof costs on one core: to a home, to an emulated home, and to those who verify.

    python -m benchmarks.proof [--probes 52 78 200 1926] [--homes 2500] [--portable]

Each time is the median CPU time of several runs, and every verdict and total is checked. Bids fall at about
two prices in five, as the sample homes' do. All proofs that are verified come from the real prover, so a
ladder of over 100 prices gets only 100 homes. `--portable` leaves AVX-512 IFMA unused.
"""

import argparse
import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from hushgrid import proof
from hushgrid.proof import Context, Member, Row, curve
from hushgrid_testbed.emulated_proof import prove_openly

RATING_KW = 100.0
EDGES = 12


def cpu_s(work, runs=7):
    times = []
    for _ in range(runs):
        start = time.thread_time()
        work()
        times.append(time.thread_time() - start)
    return statistics.median(times)


def show(what, figure, unit):
    print(f"  {what:<58}{figure:>9.3g} {unit}", flush=True)


def bid_kw(random, probes):
    falls = random.exponential(30 / probes, probes) * (random.random(probes) < 0.4)
    return random.uniform(0, 11) - falls.cumsum()


def at_home(context, member, secret, bid):
    def masks():
        keys = [proof.edge_key(context, secret, edge) for edge in range(EDGES)]
        rows = [proof.edge_mask(context, key, 0) for key in keys]
        return Row.sum(context.probes, [*rows, proof.seal(context, member, secret)])

    for name, prover in ("a home proves", proof.prove), ("an emulated home proves", prove_openly):
        show(name, 1e3 * cpu_s(lambda p=prover: p(context, member, secret, bid, os.urandom(32)), 21), "ms")
    show(f"a home adds its seal and {EDGES} masks", 1e3 * cpu_s(masks, 21), "ms")


def verify(context, batch, liars=()):
    assert proof.verify(context, batch).false == [*liars]


def with_false(batch, liars):
    return [(member, made[:-1] + bytes([made[-1] ^ (member.number in liars)])) for member, made in batch]


def verifying(context, batch):
    for size in sorted({1, min(300, len(batch)), len(batch)}):
        show(
            f"verify a batch of {size}, for each",
            1e6 * cpu_s(lambda n=size: verify(context, batch[:n])) / size,
            "µs",
        )
    for name, liars, runs in ("one is", [0], 5), ("all are", range(len(batch)), 1):
        spoilt = with_false(batch, liars)
        took_s = cpu_s(lambda s=spoilt, named=liars: verify(context, s, named), runs)
        show(f"verify all {len(batch)}, if {name} false", 1e3 * took_s, "ms")
    for threads in 1, 3:
        with ThreadPoolExecutor(threads) as pool:
            start = time.perf_counter()
            [*pool.map(lambda _: verify(context, batch), range(12))]
            show(
                f"wall time for each, on {threads} threads",
                1e6 * (time.perf_counter() - start) / 12 / len(batch),
                "µs",
            )


def summing(context, members, secret, proved):
    inputs = proof.verify(context, [(m, p.proof) for m, p in zip(members, proved, strict=True)]).inputs
    rows = [
        each.input + proof.seal(context, member, secret) for member, each in zip(members, proved, strict=True)
    ]
    columns = [context.probes // 2]

    def seals():
        return Row.sum(context.probes, [proof.seal(context, member, secret) for member in members])

    def equation():
        assert proof.commit(Row.sum(context.probes, rows)) == proof.sum_of_inputs(inputs, sorted(inputs)) + s

    def opening():
        opened = proof.open_columns(context, [(sealed, s)], columns, os.urandom(32))
        proof.opened_values(context, [s], columns, opened)

    def naming():
        assert proof.false_rows(claims) == [0]

    sealed = seals()
    s = proof.commit(sealed)
    claims = {
        member.number: (each.input, inputs[member.number])
        for member, each in zip(members, proved, strict=True)
    }
    claims[0] = rows[0], inputs[0]
    show("the auditor's S, for each home", 1e6 * cpu_s(lambda: proof.commit(seals())) / len(members), "µs")
    show("add the rows and check the equation, for each home", 1e6 * cpu_s(equation) / len(members), "µs")
    show("commit to one row (E or K)", 1e3 * cpu_s(lambda: proof.commit(sealed)), "ms")
    show(f"name one false row among {len(members)}", 1e3 * cpu_s(naming), "ms")
    show("make and check an opening", 1e3 * cpu_s(opening), "ms")


def measure(probes, homes):
    random, secret = np.random.default_rng(), os.urandom(32)
    context = Context(os.urandom(32), tuple(map(float, range(probes))), os.urandom(16), b"cell 0")
    public = X25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw()
    members = [Member.of(number, proof.key_of(public), {number: RATING_KW}) for number in range(homes)]
    curve.generator.cache_clear()
    curve.table.cache_clear()
    setup_s = cpu_s(lambda: curve.shape(probes, 1), 1)
    proved = [
        proof.prove(context, member, secret, bid_kw(random, probes), os.urandom(32)) for member in members
    ]
    print(f"{probes} prices: a proof has {len(proved[0].proof)} bytes, and a row {len(proved[0].input.data)}")
    show("work out the generators, once in a process", 1e3 * setup_s, "ms")
    key_s = cpu_s(lambda: [proof.key_of(public) for _ in members]) / homes
    show("work out a member's key, once for each", 1e6 * key_s, "µs")
    at_home(context, members[0], secret, bid_kw(random, probes))
    verifying(context, [(member, each.proof) for member, each in zip(members, proved, strict=True)])
    summing(context, members, secret, proved)


def main(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--probes", type=int, nargs="+", default=[52, 78, 200, 1926])
    parser.add_argument("--homes", type=int, default=2500)
    parser.add_argument("--portable", action="store_true")
    options = parser.parse_args(arguments)
    curve.PORTABLE = options.portable
    curve.MOST_LANES = 1 if options.portable else 8
    print("AVX-512 IFMA" if curve.native.has_ifma() and not options.portable else "Portable code")
    for probes in options.probes:
        measure(probes, options.homes if probes <= 100 else min(options.homes, 100))


if __name__ == "__main__":
    main()
