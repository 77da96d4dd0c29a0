"""A proposal gets the generators' setpoints at one price, and nothing about a home."""

import dataclasses

import pytest
from msgspec.structs import replace

from hushgrid.protocol import messages as m
from hushgrid.services.host.journal import Kind
from tests.protocol.device.support import HOST, Stopped, Withhold


def awaiting_its_proposal() -> tuple[Stopped, m.Propose]:
    withhold = Withhold(m.Propose)
    host = Stopped(m.Report, withhold, generators=8)
    host.play_until(lambda: withhold.messages)
    return host, withhold.messages[0]


def test_only_the_generators_answer_and_with_the_setpoints_that_they_then_take() -> None:
    host = Stopped(m.Acted, generators=8)
    (quoted,) = {tuple(dispatch.generators.items()) for dispatch in host.all(m.Dispatch)}
    (taken,) = (act.setpoints for act in host.cluster.acts if act.host == HOST.number)
    generators = host.wiring.agents[host.wiring.generator].tolist()
    assert generators
    assert dict(quoted) == {agent: taken.setpoint_kw[taken.agent == agent].sum() for agent in generators}


@pytest.mark.parametrize("change", [{"price_lo": -400.0}, {"price_hi": 2000.0}, {"fill": 0.123}], ids=str)
def test_a_pass_has_one_proposal_which_may_be_repeated(change: dict[str, float]) -> None:
    host, propose = awaiting_its_proposal()
    dispatch = host.answer_to(propose, m.Dispatch)
    host.refuses(replace(propose, **change), "second_proposal")
    assert host.answer_to(propose, m.Dispatch) == dispatch


def test_a_restarted_host_answers_from_its_journal_although_its_bids_have_changed() -> None:
    twin, propose = awaiting_its_proposal()
    dispatch = twin.answer_to(propose, m.Dispatch)
    host, _ = awaiting_its_proposal()  # the same seed, so the same pass
    bids = host.cluster.bids_of(0)
    host.cluster.bids_of = lambda _: dataclasses.replace(
        bids, p_max_kw=bids.p_max_kw - 1, p_min_kw=bids.p_min_kw - 1
    )
    host.restart()
    assert dispatch.generators
    assert host.answer_to(propose, m.Dispatch) == dispatch


@pytest.mark.parametrize(("lost", "restarted"), [("bids", True), ("passes", True), ("passes", False)])
def test_a_host_that_can_not_show_what_it_bid_quotes_nothing(lost: Kind, restarted: bool) -> None:
    host, propose = awaiting_its_proposal()
    disk = host.cluster.disks[HOST]
    disk.become({key: entry for key, entry in disk.entries.items() if key != (lost, 0)})
    if restarted:
        host.restart()
    assert host.answer_to(propose, m.Dispatch) == m.Dispatch(propose.pass_id, {})


def test_nothing_is_quoted_for_a_pass_that_the_host_never_joined() -> None:
    host, propose = awaiting_its_proposal()
    assert not host.answer_to(replace(propose, pass_id=propose.pass_id + 1), m.Dispatch).generators
