"""A liar's name outlasts the leader that found it."""

import pytest

from tests.protocol.lies.support import claiming, only
from tests.protocol.street import A_HOME, LEADER, Street
from tests.protocol.support import once_at


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a leader's complaints are only in its memory")
def test_a_liar_is_named_although_the_leader_dies_between_the_commit_and_the_delivery(caplog):
    street = Street(prover=only({A_HOME}, claiming(2.0)))
    once_at(street.cluster, "before appending", 0, lambda: street.cluster.kill(LEADER, 0.5))
    assert street.record.left_out.tolist() == [A_HOME]
    assert f"host {A_HOME} could not prove that it bid within its rating" in caplog.messages
