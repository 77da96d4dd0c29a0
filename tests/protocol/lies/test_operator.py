"""No false total is countersigned, though the operator alters its leader and members help it."""

import dataclasses

import pytest
from msgspec.structs import replace

from hushgrid.market.bracket import bracket_between
from hushgrid.market.crossing import Imbalance
from hushgrid.proof import Commitment, commit
from hushgrid.protocol import messages as m
from hushgrid.protocol.auditor import auditor
from hushgrid.protocol.coordinator import unsealing
from hushgrid.protocol.coordinator.auditor_link import AuditorLink
from hushgrid.protocol.coordinator.sealed_totals import SealedTotals
from hushgrid.protocol.coordinator.term import Term
from hushgrid.protocol.coordinator.unsealing import Unsealing
from tests.protocol.lies.support import LIE_KW, adding, claiming, lie, only, trust_every_proof, with_more
from tests.protocol.simulated.support import leader_of
from tests.protocol.street import A_HOME, AUDITOR, GENERATORS, HOMES, LEADER, PRICE, Street, in_every_form
from tests.protocol.support import play_until


@pytest.fixture(autouse=True)
def with_no_equation(monkeypatch):
    for module in ("cell.cell_pass", "coordinator.summing", "coordinator.clearing"):
        monkeypatch.setattr(f"hushgrid.protocol.{module}.false_rows", lambda _: [])


@pytest.fixture
def asked_for(monkeypatch):
    """The records that the leader asks to have countersigned."""
    records, ask = [], Term.ask_to_countersign

    def watched(own, record, *more):
        records.append(record)
        return ask(own, record, *more)

    monkeypatch.setattr(Term, "ask_to_countersign", watched)
    return records


def forge(monkeypatch, change) -> list[SealedTotals]:
    """The leader opens `change(totals)`. Returns a list that gets the true ones."""
    true, of = [], SealedTotals.of
    monkeypatch.setattr(SealedTotals, "of", lambda *given: true.append(of(*given)) or change(true[-1]))
    return true


def more_demand(sealed):
    return replace(sealed, rows=[with_more(sealed.rows[0]), *sealed.rows[1:]])


def with_a_commitment_to_match(part):
    def change(sealed):
        first, *others = getattr(sealed, part)
        moved = Commitment(first) + commit(lie(len(sealed.announce.probes)))
        return replace(more_demand(sealed), **{part: [moved.data, *others]})

    return change


def assert_stopped(street):
    """No fresh record is countersigned, every device holds, and no host is blamed."""
    assert (street.record.status, street.record.price) == ("stale", None)
    assert "Countersigned" not in {type(each).__name__ for each in street.cluster.audit_log.confirmed}
    assert [each.stale_for.all() for each in street.cluster.setpoints(0)] == [True] * (GENERATORS + HOMES)
    assert street.named == {}


def refusals_in(street) -> set[str]:
    reasons = set()
    street.alter(AUDITOR, m.AuditRefusal, lambda said: reasons.add(said.reason) or said)
    street.play()
    return reasons


@in_every_form
def test_a_forged_total_is_refused(monkeypatch, asked_for, caplog, form):
    forge(monkeypatch, more_demand)
    assert_stopped(Street(form))
    assert asked_for[0].price > 1.05 * PRICE and "may be forged" in caplog.text


def test_one_with_inputs_to_match_is_not_even_opened(monkeypatch):
    forge(monkeypatch, with_a_commitment_to_match("inputs"))
    street = Street()
    assert refusals_in(street) == {"unproved"}
    assert_stopped(street)
    assert [type(each).__name__ for each in street.cluster.audit_log.confirmed] == ["Begun", "Stale"]


def test_nor_does_it_help_to_open_the_true_inputs_and_change_them_afterwards(monkeypatch, asked_for):
    true, digest = forge(monkeypatch, with_a_commitment_to_match("inputs")), unsealing.digest_of_inputs
    monkeypatch.setattr(unsealing, "digest_of_inputs", lambda _: digest(true[-1].inputs))
    assert_stopped(Street())
    assert asked_for[0].price > 1.05 * PRICE


def test_nor_to_prove_the_true_total_for_a_false_record(monkeypatch, asked_for):
    true, rows = forge(monkeypatch, more_demand), SealedTotals.committed_rows
    monkeypatch.setattr(SealedTotals, "committed_rows", lambda _: rows(true[-1]))
    assert_stopped(Street())
    assert asked_for[0].price > 1.05 * PRICE


@pytest.mark.parametrize("opening", [None, b"", b"\xff" * 999], ids=["no proof", "an empty one", "rubbish"])
def test_nor_to_spoil_the_proof(monkeypatch, opening):
    def spoil(said):
        return replace(
            said, proof=None if opening is None else said.proof and replace(said.proof, opening=opening)
        )

    forge(monkeypatch, more_demand)
    street = Street()
    street.alter(LEADER, m.AskCountersignature, spoil)
    assert refusals_in(street) == {"unconfirmed"}
    assert_stopped(street)


def test_power_cannot_be_moved_between_generators_though_the_total_stays_true(monkeypatch, asked_for):
    def moved(sealed):
        homes, first, second = sealed.rows
        return replace(sealed, rows=[homes, with_more(first), with_more(second, -LIE_KW)])

    forge(monkeypatch, moved)
    assert_stopped(Street())
    assert asked_for[0].generators == pytest.approx({0: LIE_KW - HOMES / 2, 1: -LIE_KW - HOMES / 2})


def other_lines(verdict, _):
    return verdict._replace(generators={0: verdict.generators[0] + 0.001, 1: verdict.generators[1] - 0.001})


def other_totals_under_a_wide_bound(verdict, limits):
    was = verdict.bracket
    return verdict._replace(
        bracket=bracket_between(was.price_lo, was.price_hi, 99.0, -99.0, limits), bound_kw=98.9
    )


@pytest.mark.parametrize("change", [other_lines, other_totals_under_a_wide_bound])
def test_nor_can_a_record_say_other_than_its_true_rows(monkeypatch, asked_for, change):
    verdict = Unsealing.verdict
    monkeypatch.setattr(
        Unsealing, "verdict", lambda own, seals: change(verdict(own, seals), own._fleet.limits)
    )
    monkeypatch.setattr("hushgrid.protocol.coordinator.clearing.contradiction", lambda *_: None)
    assert_stopped(Street())
    assert asked_for


@pytest.mark.parametrize("field", ["fill", "price"])
def test_nor_can_it_have_a_fill_or_price_that_its_true_totals_do_not_give(monkeypatch, asked_for, field):
    def other_finding(own, finding=Unsealing.finding):
        true = finding(own)
        return dataclasses.replace(true, **{field: {"fill": true.fill / 2, "price": true.price_lo}[field]})

    monkeypatch.setattr(Unsealing, "finding", other_finding)
    monkeypatch.setattr("hushgrid.protocol.coordinator.clearing.contradiction", lambda *_: None)
    assert_stopped(Street())
    assert asked_for


def test_nor_can_true_totals_pass_for_those_of_two_other_prices_that_were_opened(monkeypatch, asked_for):
    def two_more(own, new_prices=Unsealing._new_prices):
        due = new_prices(own)
        unopened = [
            price for price in own.sealed.announce.probes[1:3] if own._crossing.total_kw(price) is None
        ]
        return unopened[:1] or due

    def at_those_prices(own, seals, verdict=Unsealing.verdict):
        true = verdict(own, seals)
        totals_kw = true.bracket.total_lo_kw, true.bracket.total_hi_kw
        return true._replace(
            bracket=bracket_between(*own.sealed.announce.probes[1:3], *totals_kw, own._fleet.limits)
        )

    monkeypatch.setattr(Unsealing, "_new_prices", two_more)
    monkeypatch.setattr(Unsealing, "verdict", at_those_prices)
    assert_stopped(Street())
    assert asked_for[0].price < 0.8 * PRICE


@pytest.mark.parametrize("is_checked", [True, False], ids=["as it is", "the control, with no rule"])
def test_nor_can_it_feign_a_shortage(monkeypatch, is_checked):
    def shortage(own, seals, verdict=Unsealing.verdict):
        columns = own.columns
        with monkeypatch.context() as patch:
            patch.setattr(Unsealing, "columns", columns)
            patch.setattr(Unsealing, "finding", lambda _: Imbalance("shortage", 500.0))
            return verdict(own, seals)

    monkeypatch.setattr(Unsealing, "verdict", shortage)
    if not is_checked:
        monkeypatch.setattr(auditor.rules, "check_imbalance", lambda *_: None)
    assert (Street().record.reason != "shortage") == is_checked


def test_devices_do_not_act_on_a_forgery_that_is_written_with_no_countersignature(monkeypatch):
    answer = AuditorLink.answer

    def own_word(link, request, kind):
        if kind is m.Countersignature:
            return m.Countersignature(request.nonce, request.record)
        return (yield from answer(link, request, kind))

    monkeypatch.setattr(AuditorLink, "answer", own_word)
    forge(monkeypatch, more_demand)
    street = Street()
    assert street.record.status == "fresh"
    assert street.cluster.network.dropped["unsigned_record"] >= GENERATORS + HOMES
    assert not any(act.setpoints.hash for act in street.cluster.acts)


# With members' help.


@in_every_form
@pytest.mark.parametrize(
    "helpers", [{A_HOME}, {0}, {*range(GENERATORS + HOMES)}], ids=["a home", "a generator", "all"]
)
def test_false_rows_that_the_operator_lets_through_are_refused(asked_for, helpers, form):
    assert_stopped(Street(form, prover=only(helpers, adding(LIE_KW / len(helpers)))))
    assert asked_for[0].price > 1.05 * PRICE


@pytest.mark.parametrize("helpers", [{A_HOME}, {*range(GENERATORS + HOMES)}], ids=["a home", "all"])
def test_so_are_false_proofs(monkeypatch, helpers):
    trust_every_proof(monkeypatch)
    street = Street(prover=only(helpers, claiming(1.01)))
    assert_stopped(street)
    assert street.cluster.network.dropped["false_proof"]


# With the auditor's help.


@pytest.mark.parametrize("form", ["tree", "gossip"])
def test_no_device_bears_out_a_forged_total_that_the_auditor_has_passed(monkeypatch, form):
    forge(monkeypatch, with_a_commitment_to_match("inputs"))
    for module in (auditor, unsealing):
        monkeypatch.setattr(module, "digest_of_inputs", lambda _: b"any")
    street = Street(form)
    assert street.record.price > 1.05 * PRICE
    play_until(street.cluster, 50)
    assert len(street.cluster.own_prices(0)) == GENERATORS + HOMES
    assert street.that_tell_the_price() == set()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a ratio that differs may be a neighbour's lie")
@pytest.mark.parametrize("form", ["tree", "gossip"])
def test_and_each_raises_the_alarm(monkeypatch, form):
    forge(monkeypatch, with_a_commitment_to_match("inputs"))
    for module in (auditor, unsealing):
        monkeypatch.setattr(module, "digest_of_inputs", lambda _: b"any")
    street = Street(form)
    play_until(street.cluster, 50)
    leader = street.cluster.network.processes[leader_of(street.cluster)].node.node
    assert len(leader.health().price_checks.holding) == GENERATORS + HOMES
