"""No honest bid is refused, it is rounded one way within a stated bound, and its proofs do not show it."""

import hashlib
import math
import subprocess
import sys
from dataclasses import replace
from fractions import Fraction
from unittest import mock

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from hushgrid.market.price_grid import price_grid
from hushgrid.market.units import MAX_FLEET_KW, MAX_PRICE
from hushgrid.proof import (
    MAX_PROBES,
    UNITS_PER_KW,
    Member,
    Row,
    commit,
    curve,
    prove,
    prover,
    sum_of_inputs,
    verify,
)
from hushgrid_testbed.emulated_proof import prove_openly
from tests.proof.support import (
    FRESH,
    LANES,
    challenges,
    context_of,
    falling_kw,
    in_kw,
    member_of,
    passes,
    proved_by,
    secret_of,
)

EDGE_RATINGS_KW = [0.0, 5e-324, 2.0**-56, 7.4, 100.0, math.nextafter(128, 0), 128.0, 1e6, MAX_FLEET_KW]


@st.composite
def rated_bids(draw):
    rating_kw = draw(st.sampled_from(EDGE_RATINGS_KW) | st.floats(0, 200) | st.floats(0, MAX_FLEET_KW))
    values = st.sampled_from([rating_kw, -rating_kw, 0.0]) | st.floats(-rating_kw, rating_kw)
    return rating_kw, sorted(draw(st.lists(values, min_size=1, max_size=12)), reverse=True)


def check_accepted(context, member, bid_kw, proved):
    verdict = verify(context, [(member, proved.proof)])
    assert verdict.false == []
    assert verdict.inputs[member.number] == commit(proved.input)
    for cell, kw in zip(proved.input.cells(), bid_kw, strict=True):
        assert 0 <= Fraction(cell, UNITS_PER_KW) - Fraction(kw) <= member.most_rounding_kw


@pytest.mark.slow
@settings(max_examples=400)
@given(rated_bids())
@example((100.0, [100.0, 100.0]))
@example((100.0, [-100.0, -100.0]))
@example((100.0, [100.0, -100.0]))
def test_every_bid_within_its_rating_is_accepted_and_rounded_up_within_the_bound(rated):
    rating_kw, bid_kw = rated
    context, member = context_of(len(bid_kw)), member_of(1, rating_kw)
    proved = proved_by(context, member, bid_kw)
    check_accepted(context, member, bid_kw, proved)
    emulated = prove_openly(context, member, secret_of(1), bid_kw, FRESH)
    check_accepted(context, member, bid_kw, emulated)
    with mock.patch.object(prover, "_dither", return_value=0):
        assert emulated.input.cells() == proved_by(context, member, bid_kw).input.cells()


@pytest.mark.parametrize("rating_kw", EDGE_RATINGS_KW)
def test_both_verifiers_accept_a_bid_that_runs_from_its_rating_to_minus_it(rating_kw, either_path):
    context, member = context_of(3), member_of(1, rating_kw)
    assert passes(context, member, proved_by(context, member, [rating_kw, 0, -rating_kw]).proof)


@pytest.mark.parametrize(("probes", "size"), [(52, 1760), (78, 2176)])
def test_both_verifiers_accept_a_window_and_a_ladder(probes, size, either_path):
    context, member = context_of(probes), member_of(1)
    proof = proved_by(context, member).proof
    assert len(proof) == size
    assert passes(context, member, proof)
    assert passes(
        context, member, prove_openly(context, member, secret_of(1), falling_kw(probes), FRESH).proof
    )


@given(rated_bids())
@settings(max_examples=30, deadline=None)
def test_a_proof_is_the_same_on_every_processor(rated):
    rating_kw, bid_kw = rated
    about = context_of(len(bid_kw)), member_of(1, rating_kw), bid_kw
    proved = proved_by(*about)
    commitment = commit(proved.input)
    for lanes in LANES:
        with mock.patch.object(curve, "MOST_LANES", lanes):
            assert proved_by(*about) == proved
            assert commit(proved.input) == commitment


def test_the_whole_grid_is_checked_and_added_as_it_comes():
    context = replace(context_of(1), prices=tuple(price_grid((-1000.0, 17500.0)).tolist()))
    assert context.probes == 1926
    total, inputs, truth_kw = Row.sum(1926, []), {}, 0
    for member in member_of(0), member_of(1, 7.4), member_of(2, 1e6):
        bid_kw = falling_kw(1926, member.number, member.rating_kw)
        proved = proved_by(context, member, bid_kw)
        inputs |= verify(context, [(member, proved.proof)]).inputs
        total, truth_kw = total + proved.input, truth_kw + bid_kw
    assert commit(total) == sum_of_inputs(inputs, [0, 1, 2])
    assert np.abs(in_kw(total.cells()) - truth_kw).max() < 1e-6


def test_a_proof_takes_the_whole_grid_between_the_widest_limits():
    context = replace(context_of(1), prices=tuple(price_grid((-MAX_PRICE, MAX_PRICE)).tolist()))
    assert context.probes == 4678
    check_accepted(context, member_of(1), falling_kw(4678, 1), proved_by(context, member_of(1)))


def test_the_longest_ladder_takes_a_generator_whose_roots_add_up_to_the_most():
    context, member = context_of(MAX_PROBES), member_of(1, math.nextafter(2**20, 0))
    bid_kw = np.linspace(member.rating_kw, -member.rating_kw, MAX_PROBES)
    check_accepted(context, member, bid_kw, proved_by(context, member, bid_kw))


def test_a_ladder_with_minus_zero_is_the_same_ladder():
    context = replace(context_of(2), prices=(0.0, 1.0))
    proof = proved_by(context, member_of(1)).proof
    assert passes(replace(context, prices=(-0.0, 1.0)), member_of(1), proof)


def test_the_bounds_on_rounding_are_those_of_the_docs():
    assert member_of(1, 100.0).most_rounding_kw == pytest.approx(1.05e-7, rel=0.01)
    assert member_of(1, 1e6).most_rounding_kw == pytest.approx(2.1e-8, rel=0.02)


def test_nine_spare_roots_make_up_the_hardest_number():
    """This is the least that needs nine greedy squares. The least that needs ten is over 2^88."""
    hardest = 42_600_227_803_223
    rating = (hardest + 1) // 2
    roots = curve.numbers_in(
        curve.native.round_bid(curve.shape(1, 1), rating, (rating - 1).to_bytes(8, "little")), 4
    )
    assert all(roots)
    assert sum(a * a for a in roots) == hardest + 1


def test_a_bid_is_clipped_to_its_rating_and_a_rise_is_levelled():
    context, member = context_of(6), member_of(1)
    proved = proved_by(context, member, [math.inf, math.nextafter(100, 101), 3.0, 4.0, -101.0, -math.inf])
    check_accepted(context, member, [100.0, 100.0, 3.0, 3.0, -100.0, -100.0], proved)


def test_a_proof_whose_answers_wrapped_is_never_sent(monkeypatch):
    context, member, stream = context_of(2), member_of(1), curve.stream
    spoilt = [
        lambda draws: b"\xff" * 16 + draws[16:],
        lambda draws: draws[:176] + b"\xff" * 560 + draws[736:],
    ]
    monkeypatch.setattr(curve, "stream", lambda *given: (spoilt.pop() if spoilt else bytes)(stream(*given)))
    assert passes(context, member, proved_by(context, member).proof)
    assert not spoilt


def roots_read_from(one, other):
    """Two answers z = alpha + e a with one alpha give a, modulo the second e."""
    (e, z), (e2, z2) = (
        (challenges(context, member, proof)[2], curve.numbers_in(proof[784:], 16))
        for context, member, proof in (one, other)
    )
    common = math.gcd(e, e2)
    return [
        (u - v) // common * pow(e // common, -1, e2 // common) % (e2 // common)
        for u, v in zip(z, z2, strict=True)
    ]


@pytest.mark.parametrize("change", ["bid", "announcement", "token", "preparation", "prices", "agents"])
def test_two_proofs_from_a_copied_machine_show_no_bid(change, monkeypatch):
    context, member, bid_kw = context_of(20), member_of(1), falling_kw(20)
    other_context, other_member, other_kw = context, member, bid_kw
    if change == "bid":
        other_kw = bid_kw + 0.001 * (np.arange(20) == 19)
    elif change == "agents":
        other_member = replace(member, agents=(1, 2))
    else:
        other_context = replace(context, **{change: tuple(range(20)) if change == "prices" else b"another"})
    roots = curve.numbers_in(prover.roots_of(context, member, secret_of(member.number), bid_kw), 4)

    def roots_that_are_read():
        one, other = proved_by(context, member, bid_kw), proved_by(other_context, other_member, other_kw)
        read = roots_read_from((context, member, one.proof), (other_context, other_member, other.proof))
        return sum(map(int.__eq__, read, roots)), one.input.blinding == other.input.blinding

    assert roots_that_are_read() == (0, False)
    # The control: a prover whose randomness follows from its fresh bytes alone is read.
    monkeypatch.setattr(prover, "digest_of", lambda label, fresh, *_: fresh)
    assert roots_that_are_read() == (len(roots), True)


def test_a_proof_follows_from_its_arguments_alone():
    context, member = context_of(5), member_of(1)
    assert proved_by(context, member) == proved_by(context, member)
    assert prove(context, member, secret_of(1), falling_kw(5, 1), bytes(32)) != proved_by(context, member)


@pytest.mark.parametrize(
    ("rating_kw", "digest"),
    [(100.0, "f42fc5f6394a9f993b58d91cc4046cfe"), (1e6, "4e10689b39f5755d0fed8c71b569e7e3")],
)
def test_the_format_is_the_same_on_every_machine(rating_kw, digest):
    proved = proved_by(context_of(4), member_of(1, rating_kw), [11.0, 7.4, 0.0, -3.5])
    assert hashlib.sha256(proved.proof + proved.input.data).hexdigest()[:32] == digest


@pytest.mark.parametrize(
    ("mistake", "message"),
    [
        (lambda: context_of(0), "from 1 to 8187 prices"),
        (lambda: context_of(MAX_PROBES + 1), "from 1 to 8187 prices"),
        (lambda: replace(context_of(2), prices=(2.0, 1.0)), "ascending"),
        (lambda: replace(context_of(2), prices=(1.0, 1.0)), "ascending"),
        (lambda: replace(context_of(1), prices=(math.nan,)), "finite"),
        (lambda: member_of(1, math.inf), "a rating must be"),
        (lambda: member_of(1, math.nan), "a rating must be"),
        (lambda: member_of(1, -1.0), "a rating must be"),
        (lambda: Member.of(1, bytes(64), {1: 5.0, 2: -1.0}), "a rating must be"),
        (lambda: Member(1, bytes(32), 1.0, (1,)), "64 bytes"),
        (lambda: Member(1, bytes(64), 1.0, (2, 2)), "ascending"),
        (lambda: proved_by(context_of(2), member_of(1), [1.0, math.nan]), "a number at each"),
        (lambda: proved_by(context_of(2), member_of(1), [1.0]), "a number at each"),
        (lambda: prove(context_of(1), member_of(1), secret_of(2), [0.0], FRESH), "does not belong"),
        (lambda: prove(context_of(1), member_of(1), b"short", [0.0], FRESH), "must have 32 bytes"),
        (lambda: prove(context_of(1), member_of(1), secret_of(1), [0.0], b""), "32 fresh bytes"),
    ],
)
def test_a_callers_mistake_is_named(mistake, message):
    with pytest.raises(ValueError, match=message):
        mistake()


@pytest.mark.processes
def test_without_the_native_module_the_error_says_what_to_install():
    script = (
        "import sys; sys.modules['hushgrid.proof._native'] = None\n"
        "from hushgrid.proof import key_of, reference\n"
        "print('imported'); key_of(bytes(32))"
    )
    run = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert run.stdout == "imported\n"
    assert "NativeMissing: The proof needs the native module" in run.stderr
    assert "gcc" in run.stderr
