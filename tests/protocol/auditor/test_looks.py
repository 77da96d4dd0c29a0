"""The auditor's rules for a look."""

import dataclasses
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from hushgrid.market.search import blur_kw
from hushgrid.proof import UNITS_PER_KW, Row
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor import looks, rules
from hushgrid.protocol.auditor.log import Begun, IntervalLog, SetFixed, Spent
from hushgrid.protocol.auditor.warnings import Lookout
from hushgrid.protocol.record import pack_flags, unpack_agents
from hushgrid_testbed.scenario.plain_sums import in_cells, plain_fleet
from tests.protocol.auditor.support import LADDER, without

HOMES = 50_000
FLEET = in_cells(plain_fleet(HOMES, 3))
BEGUN = IntervalLog((Begun(0, b"token", 0.0),))
ANNOUNCE = m.Announce(0, 1, 1, 1, 0.0, LADDER, b"token")


def drawn(token=b"token", fleet=FLEET):
    return np.isin(fleet.host_cell, looks.drawn_cells(fleet, token)) | fleet.generator


def request_for(participants, columns, announce=ANNOUNCE, stands_for=HOMES):
    return m.AskLook(1, announce.interval, announce, pack_flags(participants), {}, stands_for, [*columns])


def look(log, participants, columns=(0,), fleet=FLEET, **named):
    entries = looks.open_columns(log, fleet, request_for(participants, columns, **named), participants)
    return IntervalLog((*log.entries, *entries))


def refusal(*about, **named):
    with pytest.raises(rules.Refused) as refused:
        look(*about, **named)
    return refused.value.reason


@pytest.mark.parametrize("cells", [13, 20, 21])
def test_no_home_is_drawn_by_more_than_11_percent_of_the_tokens_in_cell_0_or_elsewhere(cells):
    host_cell = np.where(FLEET.generator, 0, np.arange(FLEET.agents) % cells).astype(np.int32)
    fleet = dataclasses.replace(FLEET, host_cell=host_cell, cell_versions=(1,) * cells)
    draws = [looks.drawn_cells(fleet, token.to_bytes(16)) for token in range(10_000)]
    counts = Counter(cell for each in draws for cell in each)
    assert len(counts) == cells and 900 < min(counts.values()) <= max(counts.values()) <= 1100
    assert {len(each) for each in draws} == {cells // 10, -(-cells // 10)}


def test_a_home_of_a_cell_that_was_not_drawn_is_refused_even_beside_a_generator():
    host_cell = np.where(np.arange(FLEET.agents) < 100, 0, FLEET.host_cell).astype(np.int32)
    fleet = dataclasses.replace(FLEET, host_cell=host_cell)
    sample = drawn(fleet=fleet)
    assert look(BEGUN, sample, fleet=fleet).look and not sample[0]
    for stranger in (0, np.flatnonzero(~sample)[-1]):
        assert refusal(BEGUN, sample | (np.arange(fleet.agents) == stranger), fleet=fleet) == "not_drawn"


def test_a_set_needs_three_quarters_of_the_drawn_homes_and_the_log_names_the_rest():
    homes = np.flatnonzero(drawn() & FLEET.homes)
    absent = homes[: len(homes) // 4]
    assert unpack_agents(look(BEGUN, without(drawn(), *absent)).look.left_out).tolist() == absent.tolist()
    assert refusal(BEGUN, without(drawn(), *absent, homes[-1])) == "too_few_homes"
    assert refusal(BEGUN, FLEET.generator) == "too_few_homes"


def test_the_low_share_of_them_will_do_only_just_after_an_interval_that_has_had_it():
    homes = np.flatnonzero(drawn() & FLEET.homes)
    absent, announce = homes[: len(homes) * 55 // 100], replace(ANNOUNCE, interval=5)
    just_after, later = (
        IntervalLog((Begun(5, b"token", 0.0, spent=Spent(low_share=(at,))),)) for at in (4, 3)
    )
    assert look(just_after, without(drawn(), *absent), announce=announce).look
    assert refusal(just_after, without(drawn(), *absent, homes[-1]), announce=announce) == "too_few_homes"
    assert refusal(later, without(drawn(), *absent), announce=announce) == "too_few_homes"


def test_a_fourteenth_opening_is_refused_and_a_repeat_is_free():
    log = look(look(BEGUN, drawn(), range(5)), drawn(), range(3, 13))
    assert log.looked_at == LADDER[:13] and look(log, drawn(), range(13)) == log
    assert refusal(log, drawn(), [13]) == refusal(BEGUN, drawn(), range(14)) == "too_many_openings"


def test_a_look_leaves_the_pass_all_its_openings_and_all_its_homes():
    log = look(BEGUN, without(drawn(), np.argmax(drawn())), range(13))
    announce = replace(ANNOUNCE, pass_id=2)
    for column in range(rules.MAX_BLURRED):
        entries = rules.open_column(log, FLEET, announce, FLEET.active, column, exact=False)
        log = IntervalLog((*log.entries, *entries))
    assert len(log.openings) == rules.MAX_BLURRED and not len(log.left_out)


def test_a_new_token_gives_no_new_openings():
    log = look(BEGUN, drawn(), range(13))
    log = IntervalLog((*log.entries, *rules.begin_again(log, 1.0, b"another")))
    assert log.begun.token == b"another" and not looks.is_open(log, FLEET)
    assert refusal(log, drawn(b"another"), [13], announce=replace(ANNOUNCE, token=b"another")) == "second_set"


@pytest.mark.parametrize("exact", [True, False])
def test_a_look_is_never_opened_as_a_pass(exact):
    with pytest.raises(rules.Refused, match="second_set"):
        rules.open_column(look(BEGUN, drawn()), FLEET, ANNOUNCE, drawn(), 0, exact)


def test_a_look_has_one_set_one_ladder_and_one_weight():
    log = look(BEGUN, drawn())
    assert refusal(log, without(drawn(), np.argmax(drawn()))) == "second_set"
    assert refusal(log, drawn(), announce=replace(ANNOUNCE, pass_id=2)) == "second_set"
    assert refusal(log, drawn(), stands_for=HOMES - 1) == "second_set"
    assert (
        refusal(BEGUN, drawn(), stands_for=0) == refusal(BEGUN, drawn(), stands_for=HOMES + 1) == "malformed"
    )


def test_a_look_is_opened_only_on_the_grid_before_any_set_and_from_50_000_homes():
    assert refusal(BEGUN, drawn(), announce=replace(ANNOUNCE, probes=[LADDER[0] + 1e-9])) == "off_the_grid"
    for log in (BEGUN, look(BEGUN, drawn())):
        after_a_set = IntervalLog((*log.entries, SetFixed.of(FLEET, ANNOUNCE, FLEET.active)))
        assert refusal(after_a_set, drawn(), [1]) == "too_many_openings"
    smaller = in_cells(plain_fleet(HOMES - 1, 3))
    assert refusal(BEGUN, drawn(fleet=smaller), fleet=smaller) == "too_many_openings"


def test_its_homes_have_the_fleets_blur_to_the_last_unit_and_not_that_of_a_pass():
    no_seals, sample, columns = [Row.sum(len(LADDER), [])], drawn(), range(len(LADDER))
    blurs = [
        looks.blurred(bytes([secret]), FLEET, request_for(sample, columns), sample, no_seals)
        for secret in range(50)
    ]
    on_the_homes_kw = np.array(blurs, float) / HOMES / UNITS_PER_KW
    assert on_the_homes_kw.std() == pytest.approx(blur_kw(HOMES) / 3, rel=0.06)
    assert len({blur % HOMES for each in blurs for blur in each}) > 1400
    of_a_pass = [rules.blur(b"\0", FLEET, ANNOUNCE, sample, column, HOMES) for column in columns]
    assert not {*of_a_pass} & {*blurs[0]}


def warned_of(is_in_the_look):
    """Plays a day in which home 0's cell is drawn every fourth interval. Returns who is named."""
    token = next(each for each in map(int.to_bytes, range(256)) if drawn(each)[0])
    lookout, named, sample = Lookout(), set(), drawn(token)
    for interval in range(0, 288, 4):
        log, announce = IntervalLog((Begun(interval, token, 0.0),)), replace(ANNOUNCE, interval=interval)
        log = look(log, sample if is_in_the_look(interval) else without(sample, 0), announce=announce)
        named.update(*(each.agents for each in lookout.see(log) if each.code == "dropped_often"))
    return named


def test_a_home_that_is_kept_out_of_every_other_look_is_named_and_a_far_one_is_not():
    assert warned_of(lambda interval: interval % 8 == 0) == {0}
    assert warned_of(lambda interval: interval == 0) == set()
