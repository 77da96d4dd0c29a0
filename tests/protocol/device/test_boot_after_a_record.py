"""A host that boots after it has followed a record goes on as one that has kept running."""

from hushgrid.fleet.names import Peer
from tests.protocol.street import A_HOME, Street
from tests.protocol.support import play_until


def test_it_does_not_say_that_no_record_came(caplog):
    street = Street(homes=12, deadline_s=30.0)
    cluster = street.play().cluster
    cluster.kill(Peer("host", A_HOME), 1.0, power_loss=True)
    play_until(cluster, 45.0)
    told = [act.setpoints.hash for act in cluster.acts if act.host == A_HOME]
    assert len(told) > 1 and {*told} == {street.record.hash}
    assert "no record" not in caplog.text
