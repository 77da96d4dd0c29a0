"""One opening for many rows, and the sums in C that it rests on."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hushgrid.proof import Row, commit, commit_sealed, curve, open_columns, opened_values, opening, seal
from hushgrid.proof.curve import Q, native
from hushgrid.proof.rows import commit_scalars, points_of_rows
from hushgrid.system.errors import Rejected
from tests.proof.support import FRESH, context_of, level_row, member_of

PROBES = 5
CONTEXT = context_of(PROBES)
ROWS = [seal(CONTEXT, member_of(number), b"key") for number in range(3)]
POINTS = [*map(commit, ROWS)]


def row_of(cells, blinding):
    return Row(
        b"".join(cell.to_bytes(16, "little", signed=True) for cell in cells) + curve.scalars([blinding])
    )


examples = settings(max_examples=60, deadline=None, derandomize=True)
scalars = st.integers(0, Q - 1) | st.just(Q - 1)
cells = st.integers(-(2**127), 2**127 - 1) | st.sampled_from([-(2**127), 2**127 - 1])
rows = st.builds(row_of, st.lists(cells, min_size=PROBES, max_size=PROBES), scalars)


@examples
@given(st.lists(rows, min_size=1, max_size=6), st.sets(st.integers(0, PROBES - 1)).map(sorted))
def test_any_columns_of_any_rows_are_shown(rows, columns):
    points = [*map(commit, rows)]
    made = open_columns(CONTEXT, [*zip(rows, points, strict=True)], columns, FRESH)
    assert opened_values(CONTEXT, points, columns, made) == [[*map(row.cell, columns)] for row in rows]


@examples
@given(rows, st.booleans())
def test_every_way_of_committing_gives_the_same_bytes(row, portable):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(curve, "PORTABLE", portable)
        of_scalars = commit_scalars(curve.scalars([*row.cells(), row.blinding]))
        assert commit_sealed(row).data == of_scalars.data == commit(row).data


@examples
@given(scalars, scalars, scalars, st.binary(min_size=64, max_size=64))
def test_scalars_in_c_agree_with_pythons_integers(a, factor, b, drawn):
    assert native.add_multiple(*(curve.scalars([n]) for n in (a, factor, b))) == curve.scalars(
        [a + factor * b]
    )
    assert native.draw_scalars(drawn) == curve.scalars([int.from_bytes(drawn, "little")])


@pytest.mark.parametrize(
    "call",
    [
        lambda: native.add_multiple(bytes(64), bytes(32), bytes(32)),
        lambda: native.add_multiple(bytes(32), bytes(31), bytes(32)),
        lambda: native.draw_scalars(bytes(65)),
        lambda: native.are_under_q(bytes(33)),
        lambda: native.commit_public(b"", bytes(16), 16, False),
        lambda: native.commit_public(points_of_rows(1), bytes(40), 8, False),
        lambda: native.commit_public(points_of_rows(2), bytes(48), 16, False),
        lambda: native.commit_public(bytes(128), bytes(48), 16, False),
    ],
)
def test_c_refuses_arguments_that_do_not_fit(call):
    with pytest.raises(ValueError, match="not "):
        call()


def shown_after_adding(lies):
    false = [row + level_row(PROBES, lie) for row, lie in zip(ROWS, lies, strict=True)]
    made = open_columns(CONTEXT, [*zip(false, POINTS, strict=True)], [1, 2], FRESH)
    return opened_values(CONTEXT, POINTS, [1, 2], made)


@pytest.mark.parametrize("lies", [(1, -1, 0), (0, 2**70, -(2**70)), (1, -2, 1)])
def test_only_the_weights_stop_lies_that_cancel_between_rows(monkeypatch, lies):
    with pytest.raises(Rejected, match="false opening"):
        shown_after_adding(lies)
    monkeypatch.setattr(opening, "_half_weights", lambda _, rows: (b"the same" * rows,) * 2)
    assert shown_after_adding(lies)[1][0] == ROWS[1].cell(1) + lies[1]


def test_the_weights_are_not_known_until_the_values_are_chosen():
    statements = (opening._statement(CONTEXT, POINTS, [1], bytes([each]) * 48) for each in range(2))
    assert len({half for each in statements for half in opening._half_weights(each, 3)}) == 4


@pytest.mark.parametrize("points", [POINTS[::-1], POINTS[:2], [*POINTS, POINTS[0]]])
def test_an_opening_holds_only_for_its_own_rows_in_their_order(points):
    with pytest.raises(Rejected):
        opened_values(
            CONTEXT, points, [1], open_columns(CONTEXT, [*zip(ROWS, POINTS, strict=True)], [1], FRESH)
        )
