"""A host's row takes as few messages as it can on its way up a tree."""

from hushgrid.protocol import messages as m
from tests.protocol.street import ALL_IN, LEADER, Street, home_at


def test_a_branch_that_comes_before_its_parents_begin_is_kept():
    parent, begins = home_at("root"), []

    def held_back(receiver, message):
        if receiver.number != parent.host or begins:
            return message
        begins.append(message)
        process = street.cluster.network.processes[LEADER]
        street.cluster.network.after(0.04, lambda: process.send([receiver], message))
        return None

    branches, street = [], Street()
    street.alter_by_receiver(LEADER, m.Begin, held_back)
    street.alter(parent.host, m.HandIn, lambda said: branches.extend(said.branches) or said)
    assert street.outcomes == [ALL_IN] and begins
    assert {*parent.children} <= {*branches[0].hosts}


def test_a_root_with_no_children_hands_in_its_bid_and_its_row_together():
    street, sent = Street(), []
    street.alter(0, m.HandIn, lambda said: sent.append(said) or said)
    assert street.outcomes == [ALL_IN]
    role = street.begun[0].role
    assert role.parent is None and not role.children
    assert [(bool(each.bid), len(each.branches)) for each in sent if each.bid or each.branches] == [(True, 1)]
