"""A host that lies about what it passes on is named, and those whose rows it carried keep their places."""

import pytest
from msgspec.structs import replace

from hushgrid.proof import Row
from hushgrid.protocol import messages as m
from hushgrid_testbed.simulator.stores import FixedMembership
from tests.protocol.lies.support import alter_its_branch, flipped, with_more
from tests.protocol.street import GENERATORS, HOMES, Street, at_every_place, home_at

in_both_layouts = pytest.mark.parametrize("form", ["tree", "cells"])


def more(branch):
    return replace(branch, row=with_more(branch.row))


@in_both_layouts
@at_every_place
def test_one_that_adds_to_its_branch_is_named_though_its_own_row_is_true(place, form):
    liar, street = home_at(place, form).host, Street(form)
    alter_its_branch(street, liar, more)
    assert street.outcome(liar) == ({liar}, {liar: "spoiled_the_total"})


def test_so_is_one_that_names_a_child_whose_row_it_has_dropped():
    home, street, given = home_at("root"), Street(), []
    street.alter(home.children[0], m.Branch, lambda branch: given.append(branch) or branch)
    alter_its_branch(street, home.host, lambda own: replace(own, row=(Row(own.row) - Row(given[0].row)).data))
    assert street.outcome(home.host) == ({home.host}, {home.host: "spoiled_the_total"})


def test_so_is_one_that_hides_its_childrens_names_so_that_they_count_twice():
    liar, street = home_at("root").host, Street()
    alter_its_branch(street, liar, lambda branch: replace(branch, hosts=branch.hosts[:1]))
    assert street.outcome(liar) == ({liar}, {liar: "spoiled_the_total"})


def test_it_cannot_put_its_lie_in_a_childs_mouth():
    def frame(said):
        if not said.evidence:
            return said
        first, *others = said.evidence.given
        return replace(said, evidence=replace(said.evidence, given=[more(first), *others]))

    liar, street = home_at("root").host, Street()
    alter_its_branch(street, liar, more)
    street.alter(liar, m.HandIn, frame)
    assert street.outcome(liar) == ({liar}, {liar: "nonsense"})


def test_a_parent_that_hides_its_childs_false_branch_is_named_in_its_place():
    def hide(said):
        return replace(said, evidence=said.evidence and replace(said.evidence, given=[]))

    child, street = home_at("leaf"), Street()
    alter_its_branch(street, child.host, more)
    street.alter(child.parent, m.HandIn, hide)
    assert street.outcome(child.parent) == ({child.parent}, {child.parent: "spoiled_the_total"})


def test_a_parent_that_misstates_a_dead_childs_branch_is_left_out():
    def misstate(said):
        return replace(said, branches=[more(each) if each.signed else each for each in said.branches])

    child, street = home_at("leaf"), Street()
    street.alter(child.host, m.HandIn, lambda _: None)
    street.alter(child.parent, m.HandIn, misstate)
    named = {child.host: "silent", child.parent: "nonsense"}
    assert street.outcome(*named) == ({*named}, named)


def lapse_on_the_way(monkeypatch, child) -> None:
    """The child's certificate stands when its parent checks it, and no longer when the cell does."""
    verify = FixedMembership.verify_host

    def lapsing(membership, host, *signed, must_stand=True):
        has_lapsed = host == child.host and membership.number != child.parent
        return verify(membership, host, *signed) and not (must_stand and has_lapsed)

    monkeypatch.setattr(FixedMembership, "verify_host", lapsing)


def test_but_not_one_whose_childs_certificate_has_expired_or_been_revoked_since_it_signed(monkeypatch):
    child, street = home_at("leaf"), Street()
    lapse_on_the_way(monkeypatch, child)
    street.alter(child.host, m.HandIn, lambda _: None)
    assert street.outcome(child.host) == ({child.host}, {child.host: "silent"})


def test_nor_is_such_a_parent_named_in_an_examination(monkeypatch):
    child, street = home_at("leaf"), Street()
    liar = max({*range(HOMES)} - {child.host, child.parent})
    lapse_on_the_way(monkeypatch, child)
    alter_its_branch(street, liar, more)
    assert street.outcome(liar) == ({liar}, {liar: "spoiled_the_total"})


def test_a_false_branch_under_a_lapsed_certificate_names_nobody_and_changes_no_total(monkeypatch):
    """A parent may have stolen the child's old key."""
    child, street = home_at("leaf"), Street()
    lapse_on_the_way(monkeypatch, child)
    alter_its_branch(street, child.host, more)
    assert street.outcome() == (set(), {}) and street.struck


@in_both_layouts
def test_a_root_that_lists_a_dead_host_of_another_tree_does_not_cost_that_hosts_root_its_place(form):
    leaf, street = home_at("leaf", form), Street(form)
    cell = street.fleet.cell(street.fleet.cell_of(leaf.host))
    street.silence_at_the_gate(leaf.host)
    for other in {*cell.host_numbers} - {leaf.parent, leaf.host}:
        alter_its_branch(
            street,
            other,
            lambda own: own if own.signed else replace(own, hosts=[*own.hosts, cell.own_host[leaf.host]]),
        )
    assert street.outcome(leaf.host) == ({leaf.host}, {leaf.host: "silent"})


@pytest.mark.parametrize("change", [more, lambda _: None], ids=["not as signed", "withheld"])
def test_a_branch_that_its_parent_cannot_use_costs_nobody_a_place(change):
    street = Street()
    street.alter(home_at("leaf").host, m.Branch, change)
    assert street.outcome() == (set(), {})
    assert street.struck and street.record.consensus == "tree"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no cell sees what passes between neighbours")
def test_a_home_that_holds_up_only_its_neighbours_is_named():
    street, host = Street(), home_at("leaf").host
    street.alter(host, m.Branch, lambda _: None)
    assert [*street.named] == [host]


@in_both_layouts
def test_hosts_that_pass_on_a_false_ratio_keep_no_device_from_the_right_price(form):
    street = Street(form)
    street.alter("host", m.Ratio, lambda said: replace(said, mass=flipped(said.mass, 60)))
    assert street.outcome() == (set(), {})
    assert street.struck and len(street.that_tell_the_price()) == GENERATORS + HOMES


@pytest.mark.parametrize(
    "change",
    [
        lambda said: replace(said, running_sum=flipped(said.running_sum, 100)),
        lambda said: None,
        lambda said: said if said.round < 45 else None,
    ],
    ids=["false", "withheld", "withheld at the end"],
)
def test_nor_does_a_home_that_spoils_its_shares_in_gossip(change):
    street = Street("gossip")
    street.alter(home_at("leaf").host, m.Share, change)
    assert street.outcome() == (set(), {})
    assert street.struck and len(street.that_tell_the_price()) == GENERATORS + HOMES
