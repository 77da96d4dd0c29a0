"""A host refuses a second token in one interval. That may cost the interval, but gives no false answer."""

from hushgrid.fleet.names import Peer
from hushgrid.protocol import messages as m
from hushgrid_testbed.simulator.nemesis import Nemesis
from tests.protocol.street import AUDITOR, LEADER, Street
from tests.protocol.support import once_at

GENERATOR = Peer("host", 0)


def test_a_log_that_is_lost_when_only_a_generator_has_bid_gives_no_false_shortage():
    street, tokens = Street(homes=12, fleet={"min_share": 0.75}), []
    cluster = street.cluster

    def first_only_to_the_generator(receiver, begin):
        tokens.append(begin.announce.token)
        return begin if receiver == GENERATOR or tokens[-1] != tokens[0] else None

    street.alter_by_receiver(LEADER, m.Begin, first_only_to_the_generator)
    once_at(
        cluster,
        "sending HandIn",
        0,
        lambda: (Nemesis(cluster).wipe_log(AUDITOR, 0.3), cluster.kill(LEADER, 0.5)),
    )
    street.play()
    if len(set(tokens)) < 2:
        raise RuntimeError("no second token was given")
    assert street.record.reason == "auditor_refused"
