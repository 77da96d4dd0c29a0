"""When a coordinator calls a broker cut off."""

from unittest import mock

from hushgrid.transport import beacon


def test_a_burst_of_beacons_is_no_cut_but_beacons_that_never_come_are():
    with mock.patch.object(beacon, "NatsClient"), mock.patch.object(beacon, "time") as clock:
        clock.monotonic.return_value = 100.0
        new_feed = mock.Mock(return_value=mock.Mock(inbox=b"inbox"))
        watch = beacon.BrokerWatch(mock.Mock(), ["a", "b"], 0, mock.Mock(), new_feed)

        def hear(address: str, beacons: int, then_s: float) -> str:
            for _ in range(beacons):
                watch._listeners[address].broker_message(beacon.BEACONS + b"0.0", b"")
            clock.monotonic.return_value += then_s
            return " ".join(watch.states().values())

        assert hear("a", 3, 1.0) == hear("b", 3, 1.0) == hear("a", 1, 60.0) == "up up"
        assert hear("a", 1, 1.0) == "up up"
        assert hear("a", 1, 5.0) == "up cut_off"
        assert hear("b", 1, 0.0) == "up up"
