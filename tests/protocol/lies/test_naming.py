"""A liar's name outlasts the leader that found it."""

import pytest

from hushgrid.fleet.names import Peer
from tests.protocol.lies.support import claiming, only
from tests.protocol.street import A_HOME, LEADER, Street
from tests.protocol.support import once_at


@pytest.mark.parametrize("form", ["tree", "cells"])
@pytest.mark.parametrize("moment", ["sending AskOpening", "before appending", "sending Commit"])
def test_a_liar_is_named_although_the_leader_dies_between_the_pass_and_the_delivery(caplog, form, moment):
    street, died = Street(form, prover=only({A_HOME}, claiming(2.0))), []

    def strike():
        street.cluster.kill(LEADER, 0.5)
        died.append(moment)

    once_at(street.cluster, moment, int(moment == "sending Commit"), strike)
    assert street.record.left_out.tolist() == [A_HOME] and died
    assert f"host {A_HOME} could not prove that it bid within its rating" in caplog.messages
    assert street.named == {A_HOME: "false_power"}


def test_a_successor_names_it_for_that_interval_alone():
    street = Street(prover=only({A_HOME}, claiming(2.0)), intervals=2)

    def strike():
        street.cluster.kill(LEADER, 0.5)
        street.cluster.network.after(30.0, lambda: street.cluster.kill(Peer("host", A_HOME), 1000.0))

    once_at(street.cluster, "before appending", 0, strike)
    assert street.named.get(A_HOME) != "false_power"
