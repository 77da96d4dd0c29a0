"""A record that the auditor has signed, and that nobody else ever got, must not stop the market."""

from hushgrid_testbed.simulator.campaign import Telling
from tests.findings.simulated import once_at
from tests.testbed.simulator.support import story_of_a_street


def test_the_market_goes_on_after_its_log_is_put_back_and_the_power_fails():
    telling = Telling(story_of_a_street(), most_blows=0)
    cluster, nemesis = telling.cluster, telling.nemesis
    (auditor,) = cluster.auditors

    def put_back():
        nemesis.deal(nemesis.roll_back_log, auditor, 1.5)
        once_at(cluster, "after giving a term", 1, lambda: nemesis.deal(nemesis.black_out, auditor, 0.3))

    once_at(cluster, "sending Countersignature", 1, put_back)
    played = telling.play()
    if played.struck != ["roll_back_log", "black_out"]:
        raise RuntimeError("a fault did not strike")
    assert cluster.ledger.records[-1].interval >= 4 and cluster.ledger.records[-1].status == "fresh"
