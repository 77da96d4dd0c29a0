"""A forger that picks a part of its proof after it has seen the challenges. Each has a control that wins."""

from dataclasses import replace

import pytest

from hushgrid.proof import (
    UNITS_PER_KW,
    commit,
    curve,
    open_columns,
    opened_values,
    opening,
    transcript,
    verify,
)
from hushgrid.proof.curve import Q, generator, native
from hushgrid.system.errors import Rejected
from tests.proof.support import (
    FRESH,
    challenges,
    context_of,
    forged,
    greedy_roots,
    level_row,
    member_of,
    passes,
    proved_by,
)

PROBES = 6
CONTEXT = context_of(PROBES)
HOME = member_of(1)
AT_THE_RATING = [0] * PROBES + greedy_roots(2 * HOME.rating)
FIVE_MW = level_row(PROBES, 5000 * UNITS_PER_KW)


def plus(point, factor, other):
    return curve.public_sum(point + other, [1, factor])


def balanced_by(part):
    """Adds 5 MW to a true C, and then picks the part so that the equation holds under the old challenges."""
    lie = commit(FIVE_MW).data
    proof = forged(CONTEXT, HOME, AT_THE_RATING, in_c=[lie])
    e, f = challenges(CONTEXT, HOME, proof)[2:]
    if part == "P":
        return replace(HOME, key=plus(HOME.key, -e * e * pow(f, -1, Q), lie)), proof
    at, factor = {"T1": (64, -e), "T0": (128, -e * e)}[part]
    return HOME, proof[:at] + plus(proof[at : at + 64], factor, lie) + proof[at + 64 :]


@pytest.mark.parametrize(
    ("part", "step", "without_the_part"),
    [
        ("P", "after_commitment", lambda context, member, c: (context, HOME, c)),
        ("T1", "after_t1", lambda state, t1: (state, b"")),
        ("T0", "e_and_f", lambda state, t0_and_sums: (state, t0_and_sums[64:])),
    ],
)
def test_no_point_can_be_picked_to_balance_a_false_equation(part, step, without_the_part, monkeypatch):
    assert not passes(CONTEXT, *balanced_by(part))
    whole = getattr(transcript, step)
    monkeypatch.setattr(transcript, step, lambda *given: whole(*without_the_part(*given)))
    assert verify(CONTEXT, [balanced_by(part)]).false == []


def test_the_commitment_cannot_be_picked_after_g_to_hide_a_fall_beyond_the_rating(monkeypatch):
    excess = HOME.rating // 100
    roots = greedy_roots(2 * HOME.rating + excess, PROBES + 9)

    def hidden_on_u():
        g = challenges(CONTEXT, HOME, forged(CONTEXT, HOME, roots))[0]
        return forged(CONTEXT, HOME, roots, in_c=[curve.public_sum(generator("U"), [g * excess])])

    assert not passes(CONTEXT, HOME, hidden_on_u())
    whole = transcript.after_commitment
    monkeypatch.setattr(
        transcript, "after_commitment", lambda context, member, c: whole(context, member, b"")
    )
    assert verify(CONTEXT, [(HOME, hidden_on_u())]).false == []


def test_e_and_f_depend_on_every_byte_before_the_answers():
    proof = proved_by(CONTEXT, HOME).proof
    changed = [proof[:at] + bytes([proof[at] ^ 1]) + proof[at + 1 :] for at in range(transcript.TAU_AT)]
    drawn = {transcript.challenges(CONTEXT, HOME, each, PROBES + 9)[2] for each in [proof, *changed]}
    assert len(drawn) == 1 + transcript.TAU_AT


def test_an_openings_point_cannot_be_picked_after_its_challenge(monkeypatch):
    row = proved_by(CONTEXT, HOME).input
    true, shifted = commit(row), row + FIVE_MW

    def balanced():
        """Opens the shifted row in the true one's name, and then moves T by the difference."""
        made = open_columns(CONTEXT, [(shifted, true)], [2], FRESH)
        statement = opening._statement(CONTEXT, [true], [2], made[:16])
        weight = int.from_bytes(b"".join(opening._half_weights(statement, 1)), "little")
        e = weight * opening._challenge(statement, made[16:80])
        moved = native.add_points(made[16:80] + curve.public_sum(commit(FIVE_MW).data, [e]), b"")
        return made[:16] + moved + made[80:]

    with pytest.raises(Rejected, match="false opening"):
        opened_values(CONTEXT, [true], [2], balanced())
    whole = opening._challenge
    monkeypatch.setattr(opening, "_challenge", lambda statement, t: whole(statement, b""))
    assert opened_values(CONTEXT, [true], [2], balanced()) == [[shifted.cell(2)]]
